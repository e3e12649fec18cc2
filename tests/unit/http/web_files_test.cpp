#include "http/web_files.h"

#include <gmock/gmock.h>

#include <vector>

namespace cuelock {
namespace {

TEST(WebFiles, RootIsThePage) {
  const WebFile file = find_web_file("/").value_or(WebFile());
  EXPECT_EQ(file.content_type, "text/html; charset=utf-8");
  EXPECT_TRUE(file.content.starts_with("<!doctype html>"));
}

TEST(WebFiles, OtherPathsAreNotFound) {
  for (const auto* path : {"", "index.html", "/../index.html", "/tsconfig.json", "/v1/status"}) {
    EXPECT_FALSE(find_web_file(path)) << path;
  }
}

TEST(WebFiles, PolicyListsBothInterfacesOfEachVoter) {
  const std::vector<std::string> urls{"http://127.0.0.2:7400", "https://rack-b:7400"};
  EXPECT_THAT(format_web_headers(urls),
              testing::HasSubstr("connect-src 'self' http://127.0.0.2:7400 ws://127.0.0.2:7400 "
                                 "https://rack-b:7400 wss://rack-b:7400;"));
}

}  // namespace
}  // namespace cuelock
