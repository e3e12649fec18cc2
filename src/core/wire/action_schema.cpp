#include "wire/stored_schema.h"

namespace cuelock::wire {
namespace {

constexpr std::size_t kMaxShortBitmapBytes = 8;

void visit_scalars(auto& model, auto& visitor) {
  CUELOCK_FIELDS(3, layer, asset, loop, position_frames, opacity, duration_frames)
}

/// Leaves `edges` empty if they would take more bytes than `bitmap`.
void find_run_edges(std::string_view bitmap, std::vector<std::size_t>& edges) {
  unsigned previous_bit = 0;
  for (std::size_t index = 0; index < bitmap.size(); ++index) {
    const unsigned byte = static_cast<std::uint8_t>(bitmap[index]);
    for (auto changes = (byte ^ ((byte << 1U) | previous_bit)) & UINT8_MAX; changes != 0;
         changes &= changes - 1) {
      edges.push_back((index * CHAR_BIT) + std::countr_zero(changes));
    }
    previous_bit = byte >> (CHAR_BIT - 1U);
  }
  if (previous_bit != 0) edges.push_back(bitmap.size() * CHAR_BIT);
  if (2 * edges.size() >= bitmap.size()) edges.clear();
}

std::vector<std::size_t>& get_empty_buffer() {
  thread_local std::vector<std::size_t> edges;
  edges.clear();
  return edges;
}

}  // namespace

void Schema<Action>::visit_fields(const Action& model, FieldWriter& visitor) {
  auto& edges = get_empty_buffer();
  if (const auto bitmap = model.surfaces.get_bitmap(); bitmap.size() > kMaxShortBitmapBytes)
    find_run_edges(bitmap, edges);
  visitor.visit_field(1, model.type);
  if (edges.empty()) visitor.visit_field(2, model.surfaces);
  visit_scalars(model, visitor);
  visitor.visit_field(9, edges);
  visit_region(10, model.region, visitor);
}

void Schema<Action>::visit_fields(Action& model, FieldReader& visitor) {
  auto& edges = get_empty_buffer();
  CUELOCK_FIELDS(1, type, surfaces)
  visit_scalars(model, visitor);
  visitor.visit_field(9, edges);
  visit_region(10, model.region, visitor);
  for (std::size_t index = 0; index + 1 < edges.size(); index += 2) {
    if (std::max(edges[index], edges[index + 1]) > kMaxSurfaceCount)
      throw protozero::invalid_length_exception();
    model.surfaces = model.surfaces | (SurfaceSet::make_prefix(edges[index + 1]) -
                                       SurfaceSet::make_prefix(edges[index]));
  }
}

}  // namespace cuelock::wire
