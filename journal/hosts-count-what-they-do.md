# Hosts count what they do

## The problem

[Among 200 real members](the-loom-with-quick-saves.md), hosts' processors spaced 47% of the steps, although a host's calls took only 0.7 of its three cores.
A host counted each call as if it read its experts' weights alone. But about two calls share a batch, and reading is two thirds of a lone call's cost.

## The questions, as written before the runs

A short run of the whole `loom` has hosts that count the time that their batches really took. It has two members on each machine of seven cores, so that each has its three.

1. What does a member make, and what spaces its steps then? *Our guess:* 165 tokens/s, and its own processor.
2. Do those tokens bring the saved loss down sooner, or do longer steps eat the gain? *Our guess:* it passes 1.85 at 370 s, where that took 454.

## What it gave

Members made **165 tokens/s,** in one run. They also had more of their machines than in the run that made 115, so not all of that is this change's.
