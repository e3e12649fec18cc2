#pragma once

#include <gtest/gtest.h>

#include "sequencer/ledger.h"
#include "storage/memory_page_store.h"
#include "support/core_fixtures.h"

namespace cuelock::fixtures {

struct LedgerFixture : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig};
  Log log;
  MemoryPageStore page_store;
  Ledger ledger{context, log, page_store};
  Term term{1};

  void append_operation(const Operation& operation) {
    log.append_entry(encode_entry(term, operation));
    ledger.follow_log();
  }
};

}  // namespace cuelock::fixtures
