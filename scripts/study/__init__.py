"""Trains variants of the model, with the swarm's delays and compression. See docs/internals/study.md."""
