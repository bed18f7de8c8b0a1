# Shared parameters without a gradient moved

Found by a tester of Python, exports and data. They went a tenth as far as their neighbours.

**Cause.** At 4 bits, 64 numbers are rotated together and share their errors. Adam makes a full step of any error in a
zero.

**Fix.** A shard in which such a row is partly zero goes at 8 bits, which keeps zeros exact.

**Test.** `test_shared_parameters_without_a_gradient_stay`.

**Cost.** Twice the upload for those shards.
