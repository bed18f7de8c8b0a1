# The recipe on word tokens

**Decision.** A model of words has an ordinary embedding, and its embedding and head learn up to 8 times as fast as those of bytes. Every model has a weight decay of 0.003 a turnaround.
