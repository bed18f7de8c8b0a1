# An old `order give-up` passed over a save in a later absence

The tester who followed the others' leads found it at the start of the round. The holders came back just after the order, and nothing was
lost. When they next slept, the part went on from its initial weights.

**The cause.** Only a save or a search ended the order, and a part that runs and doesn't learn gets neither.

**The fix.** A part that is given up and can run is saved again at once. A command to withdraw the order would have changed the log's
format.

**The test.** `an_order_to_give_up_ends_when_the_holders_return`, which failed before the fix.

**The cost.** One repair. The order still stands if the holders go again in the seconds before it, or if too few members run to save.
