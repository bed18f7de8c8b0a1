# A `RemoteMoE` from the meta device had garbage in a buffer

Found by the tester of Python and of exports in other programs. Its calls raised.

**Cause.** The buffer was in no `state_dict`, so nothing filled it after `to_empty`.

**Fix.** It is a plain tensor on the processor.

**Test.** `test_a_layer_that_is_built_on_the_meta_device_loads_whole`.

**Cost.** It is copied to the input's device at each call.
