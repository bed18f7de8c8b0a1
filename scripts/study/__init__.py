"""Trains variants of Hivemesh's model, with the swarm's delays and compression. See docs/study.md."""
