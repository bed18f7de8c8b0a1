# A nearly spent cap stopped an owner dead, though a handover would fit

**Found by** a reading of the journal, the documents, the tests and their history, and shown by the tester of suspected bugs, at
the start of the round.

**How it showed.** An owner was given a cap of which it had used 96%. All four of its experts were set back. A handover would have
ended at 98%.

**Cause.** The node's meter is a second behind, so it stopped with three seconds of its recent rate to spare.

**Fix.** The socket counts the bytes as they pass, so the handover runs until 99% is really spent. A node that does reach that
still says goodbye to its peers.

**Test.** `a_node_that_is_given_a_nearly_spent_cap_hands_over_with_what_is_left`. In the first case no expert now loses a step.

**Cost.** What is under way at 99% still arrives. A cap that leaves less than a handover takes still costs the unsaved steps,
since saving them would pass it.

**A race in that test.** It once failed, with the cap spent. It chose the cap by a count that lacked its own last burst of
6.1 MB, and the cap leaves 5.2 MB. The node's last count, 110.6 MB, was those eighteen bursts. It now waits a second of the
node's time before it reads the count, which is within the 30 s over which the rate is taken.
