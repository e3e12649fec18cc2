# Building sink pairs

## Problem

One sink's failure darkens the stage, and on separate virtual machines its host stalls by itself several times a minute. The
[model](sink-pairs-model.md) gave the rules. This page has what building them added; [the manual](../docs/internals/sink-pairs.md) has the result.

## Separate machines

The questions, which an emulator cannot answer: with hosts that stall by themselves, does a pair remove the blank ticks? How often is a healthy sink
excluded? Do smaller pairs keep cues on time where one sink cannot?
