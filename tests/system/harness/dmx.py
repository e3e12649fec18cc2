"""Encodes DMX packets, and the channels of docs/operating/dmx.md."""

import struct

ARTNET_PORT = 6454
SACN_PORT = 5568
PLAY, PAUSE, STOP = 0, 128, 255


def encode_layer(clip, level=65535, transport=PLAY, is_looping=True, crossfade_tenths=0):
    return struct.pack(">HHBBB", level, clip, transport, 0 if is_looping else 255, crossfade_tenths)


def encode_art_dmx(universe, channels, sequence):
    header = b"Art-Net\0" + struct.pack("<H2BBBH", 0x5000, 0, 14, sequence, 0, universe)
    return header + struct.pack(">H", len(channels)) + channels


def encode_sacn(universe, channels, sequence):
    def add_length(pdu):
        return struct.pack(">H", 0x7000 | len(pdu) + 2) + pdu

    dmp = add_length(struct.pack(">BBHHHB", 2, 0xA1, 0, 1, len(channels) + 1, 0) + channels)
    framing = add_length(struct.pack(">I64sBHBBH", 2, b"desk", 100, 0, sequence, 0, universe) + dmp)
    root = add_length(struct.pack(">I16s", 4, b"desk") + framing)
    return struct.pack(">HH12s", 16, 0, b"ASC-E1.17") + root
