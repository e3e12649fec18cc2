"""MIDI Show Control messages."""

import mido

GO, SET, RESET = 0x01, 0x06, 0x0A


def encode_msc(command, data=b"", device_id=0x7F):
    return mido.Message("sysex", data=[0x7F, device_id, 2, 1, command, *data]).bin()
