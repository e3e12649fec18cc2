#pragma once

#include <gtest/gtest.h>

#include "sequencer/voter_state_machine.h"
#include "storage/memory_page_store.h"
#include "support/core_fixtures.h"

namespace cuelock::fixtures {

struct StateMachineFixture : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig};
  Log log;
  MemoryPageStore page_store;
  VoterStateMachine state_machine{context, log, page_store};
  Term term{1};

  void append_operation(const Operation& operation) {
    log.append_entry(encode_entry(term, operation));
    state_machine.follow_log();
  }
};

}  // namespace cuelock::fixtures
