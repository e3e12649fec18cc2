"""The function of docs/reference/playback.md, from cues and a show frame to a frame record."""

import math
import struct
from collections import defaultdict
from dataclasses import dataclass
from fractions import Fraction

import xxhash

MEDIA_FRAME_BYTES = 4096
FRAME_SIDE = 64
FULL_OPACITY = 65535
LAYER_COUNT = 16
POSITION_FIELDS = (
    "is_looping",
    "anchor_frame",
    "anchor_position",
    "is_running",
    "is_suspended",
    "is_position_chased",
)
FADE_FIELDS = (
    "fade_from",
    "fade_to",
    "fade_start_frame",
    "fade_duration_frames",
    "is_fade_suspended",
    "is_fade_chased",
)


class BlockHash(int):
    """The hash of the media frame at `offset` in `content`."""

    content: bytes
    offset: int

    def hash_region(self, region):
        left, top, right, bottom = (Fraction(str(edge)) * FRAME_SIDE for edge in region)
        block = read_block(self.content, self.offset)
        rows = [block[i : i + FRAME_SIDE] for i in range(0, MEDIA_FRAME_BYTES, FRAME_SIDE)]
        rows = rows[math.floor(top) : math.ceil(bottom)]
        pixels = b"".join(row[math.floor(left) : math.ceil(right)] for row in rows)
        return xxhash.xxh3_64_intdigest(pixels)


def read_block(content, offset):
    return content[offset : offset + MEDIA_FRAME_BYTES].ljust(MEDIA_FRAME_BYTES, b"\0")


def hash_block(content, offset):
    block_hash = BlockHash(xxhash.xxh3_64_intdigest(read_block(content, offset)))
    block_hash.content, block_hash.offset = content, offset
    return block_hash


def hash_media_blocks(content):
    return [hash_block(content, offset) for offset in range(0, len(content), MEDIA_FRAME_BYTES)]


def hash_staged_frames(content, source_frame_count, source_frame_rate, frame_rate):
    """Returns the hash at each position of a staged file ("Formats" in docs/operating/media.md)."""
    block_hashes = hash_media_blocks(content)
    rate_ratio = Fraction(source_frame_rate) / frame_rate
    return [
        block_hashes[math.floor(position * rate_ratio) * len(block_hashes) // source_frame_count]
        for position in range(math.ceil(source_frame_count / rate_ratio))
    ]


def quantize_opacity(opacity):
    return math.floor(Fraction(str(opacity)) * FULL_OPACITY + Fraction(1, 2))


@dataclass
class Layer:
    asset: str
    frame_count: int
    is_looping: bool
    anchor_frame: int
    anchor_position: int
    is_running: bool = True
    fade_from: int = FULL_OPACITY
    fade_to: int = FULL_OPACITY
    fade_start_frame: int = 0
    fade_duration_frames: int = 0
    is_suspended: bool = False
    is_fade_suspended: bool = False
    is_position_chased: bool = False
    is_fade_chased: bool = False
    region: list | None = None

    def get_position(self, frame):
        position = self.anchor_position
        if self.is_running and not self.is_suspended:
            position += max(0, frame - self.anchor_frame)
        if self.is_looping:
            return position % self.frame_count
        return min(position, self.frame_count - 1)

    def count_fade_frames(self, frame):
        return 0 if self.is_fade_suspended else max(0, frame - self.fade_start_frame)

    def get_opacity(self, frame):
        elapsed_frames = self.count_fade_frames(frame)
        if elapsed_frames >= self.fade_duration_frames:
            return self.fade_to
        change = abs(self.fade_to - self.fade_from) * elapsed_frames // self.fade_duration_frames
        return self.fade_from + (change if self.fade_to > self.fade_from else -change)

    def apply_action(self, action, frame, is_chased):
        if action["type"] != "fade":
            self.is_position_chased = is_chased
        if action["type"] == "fade":
            self.is_fade_chased = is_chased
            self.fade_from = self.get_opacity(frame)
            self.fade_to = quantize_opacity(action["opacity"])
            self.fade_start_frame = frame
            self.fade_duration_frames = action["duration_frames"]
            self.is_fade_suspended = False
        elif action["type"] == "seek":
            self.anchor_position, self.anchor_frame = action["position_frames"], frame
        else:
            self.anchor_position, self.anchor_frame = self.get_position(frame), frame
            self.is_running = {"pause": False, "resume": True}[action["type"]]

    def set_suspension(self, is_suspended, frame):
        if self.is_suspended != is_suspended:
            self.anchor_position, self.anchor_frame = self.get_position(frame), frame
        if self.is_fade_suspended != is_suspended:
            self.fade_from = self.get_opacity(frame)
            self.fade_duration_frames -= self.count_fade_frames(frame)
            self.fade_start_frame = frame
        self.is_suspended = self.is_fade_suspended = is_suspended


def remove_clip(layers, layer_number, frame, duration_frames):
    """The more opaque of the layer's clip and its outgoing clip fades out."""
    clip = layers.pop(layer_number, None)
    outgoing = layers.pop(layer_number + LAYER_COUNT, None)
    if outgoing and outgoing.get_opacity(frame) > (clip.get_opacity(frame) if clip else 0):
        remaining_frames = outgoing.fade_duration_frames - outgoing.count_fade_frames(frame)
        clip, duration_frames = outgoing, min(duration_frames, remaining_frames)
    if clip and duration_frames > 0:
        fade = {"type": "fade", "opacity": 0, "duration_frames": duration_frames}
        clip.apply_action(fade, frame, is_chased=False)
        layers[layer_number + LAYER_COUNT] = clip


class Playback:
    """Evaluates the lines of `cuelock export cues --transport` at non-decreasing show frames."""

    def __init__(self, cues, media_versions, initial_version):
        self._cues = sorted(cues, key=lambda cue: (cue["assigned_frame"], cue["log_index"]))
        self._next_cue_index = 0
        self._media_versions = media_versions
        # The outgoing clip of a layer has the layer's number plus LAYER_COUNT.
        self._layers = defaultdict(dict)
        self._levels = {}
        self._frame = 0
        self.cue_sequence = 0
        self._switch_media(initial_version, 0)

    def advance_to_frame(self, frame):
        self._frame = frame
        while self._next_cue_index < len(self._cues):
            cue = self._cues[self._next_cue_index]
            if cue["assigned_frame"] > frame:
                return
            self._next_cue_index += 1
            if "media_version" in cue:
                self._switch_media(cue["media_version"], cue["assigned_frame"])
                continue
            if "operations" in cue:
                for operation in cue["operations"]:
                    self._apply_operation(operation, cue["assigned_frame"])
                continue
            for action in cue["actions"]:
                for surface in action["surfaces"]:
                    self._apply_action(surface, action, cue["assigned_frame"], "trigger" in cue)
            self.cue_sequence += 1

    def compute_content_hash(self, surface):
        integers = []
        master_level = self._levels.get((surface, "master"), FULL_OPACITY)
        for layer_number, layer in sorted(self._layers[surface].items()):
            level = self._levels.get((surface, layer_number % LAYER_COUNT), FULL_OPACITY)
            opacity = layer.get_opacity(self._frame) * level // FULL_OPACITY
            if opacity > 0 and master_level > 0:
                position = layer.get_position(self._frame)
                media_hash = self._media_hashes[layer.asset][position]
                if layer.region:
                    media_hash = media_hash.hash_region(layer.region)
                asset_index = self._asset_indexes[layer.asset]
                integers += (layer_number, asset_index, position, opacity, media_hash)
        if integers and master_level < FULL_OPACITY:
            integers.append(master_level)
        return xxhash.xxh3_64_intdigest(struct.pack(f"<{len(integers)}Q", *integers))

    def _switch_media(self, version, frame):
        self._media_hashes = self._media_versions[version]
        self._asset_indexes = {asset: index for index, asset in enumerate(self._media_hashes)}
        for layers in self._layers.values():
            for layer_number, layer in list(layers.items()):
                layer.anchor_position, layer.anchor_frame = layer.get_position(frame), frame
                layer.frame_count = len(self._media_hashes.get(layer.asset, []))
                if layer.frame_count == 0:
                    del layers[layer_number]

    def _apply_operation(self, operation, frame):
        verb = operation.get("verb")
        if operation.get("resets_controls"):
            self._levels.clear()
            verb = "resume"
        if verb in ("stop", "panic"):
            for layers in self._layers.values():
                for layer_number in range(LAYER_COUNT):
                    remove_clip(layers, layer_number, frame, operation.get("duration_frames", 0))
        if verb in ("pause", "resume"):
            for layers in self._layers.values():
                for layer in layers.values():
                    layer.set_suspension(verb == "pause", frame)
        for state in operation.get("layers", []):
            for surface in state["surfaces"]:
                self._restore_layer(self._layers[surface], state, "anchor" in operation)

    def _restore_layer(self, layers, state, is_chased):
        current = layers.get(state["layer"])
        if state.get("conditional") and (current is None or current.asset != state["asset"]):
            return
        remove_clip(layers, state["layer"], self._frame, 0)
        if "asset" in state:
            layers[state["layer"]] = Layer(
                asset=state["asset"],
                frame_count=len(self._media_hashes[state["asset"]]),
                is_looping=state["loop"],
                anchor_frame=state["at_frame"],
                anchor_position=state["position_frames"],
                is_running=not state["paused"],
                fade_from=state["fade"]["from"],
                fade_to=state["fade"]["to"],
                fade_start_frame=state["fade"]["at_frame"],
                fade_duration_frames=state["fade"]["duration_frames"],
                is_suspended=state["suspended"],
                is_fade_suspended=state["fade"]["suspended"],
                is_position_chased=is_chased,
                is_fade_chased=is_chased,
                region=state.get("region"),
            )
        kept_fields = []
        if state.get("keeps_manual_position") and not current.is_position_chased:
            kept_fields += POSITION_FIELDS
        if state.get("keeps_manual_fade") and not current.is_fade_chased:
            kept_fields += FADE_FIELDS
        for field in kept_fields:
            setattr(layers[state["layer"]], field, getattr(current, field))

    def _apply_action(self, surface, action, frame, is_chased):
        layers = self._layers[surface]
        if action["type"] == "level":
            self._levels[surface, action["layer"]] = quantize_opacity(action["level"])
        elif action["type"] == "play":
            if not self._media_hashes.get(action["asset"]):
                return
            remove_clip(layers, action["layer"], frame, action.get("duration_frames", 0))
            layers[action["layer"]] = Layer(
                asset=action["asset"],
                frame_count=len(self._media_hashes[action["asset"]]),
                is_looping=action.get("loop", False),
                anchor_frame=frame,
                anchor_position=action.get("position_frames", 0),
                fade_from=0,
                fade_start_frame=frame,
                fade_duration_frames=action.get("duration_frames", 0),
                region=action.get("region"),
                is_position_chased=is_chased,
                is_fade_chased=is_chased,
            )
        elif action["type"] == "stop":
            remove_clip(layers, action["layer"], frame, action.get("duration_frames", 0))
        elif action["layer"] in layers:
            layers[action["layer"]].apply_action(action, frame, is_chased)
