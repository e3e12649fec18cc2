#include "http/json_changes.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace cuelock {
namespace {

std::string format_changes(std::string_view previous, std::string_view current) {
  const auto changes = find_json_changes(boost::json::parse(previous).as_object(),
                                         boost::json::parse(current).as_object());
  return changes ? serialize(*changes) : "unset";
}

TEST(JsonChangesTest, OmitsEqualFieldsAndElements) {
  EXPECT_EQ(format_changes(R"({"a":[{"b":1}],"c":{}})", R"({"a":[{"b":1}],"c":{}})"), "{}");
  EXPECT_EQ(format_changes(R"({"a":[{"b":1},{"b":1,"c":2}]})", R"({"a":[{"b":1},{"b":1,"c":3}]})"),
            R"({"a":{"1":{"c":3}}})");
}

TEST(JsonChangesTest, ReplacesNullsNewFieldsAndArraysOfAnotherLength) {
  EXPECT_EQ(format_changes(R"({"a":null,"b":{"c":1},"d":[1]})",
                           R"({"a":{"c":1},"b":null,"d":[1,2],"e":0})"),
            R"({"a":{"c":1},"b":null,"d":[1,2],"e":0})");
}

TEST(JsonChangesTest, IsUnsetIfAClientCouldNotApplyIt) {
  EXPECT_EQ(format_changes(R"({"a":[{"b":1,"c":2}]})", R"({"a":[{"b":1,"d":2}]})"), "unset");
  EXPECT_EQ(format_changes(R"({"a":[1]})", R"({"a":{"0":1}})"), "unset");
}

}  // namespace
}  // namespace cuelock
