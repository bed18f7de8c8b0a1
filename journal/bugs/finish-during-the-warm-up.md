# `order finish` raised the rate during the warm-up

**How it showed.** The rate went from 0.032 to 0.110 after the order.

**Cause.** The order replaced the decay, and left the warm-up's factor rising.

**Fix.** The warm-up stops at the count at which the order was given. That count follows from what the order already carries, so stored orders
are mended too. A second order makes up for the warm-up that the first held back, or the rate would leap.

**Test.** `a_finish_during_the_warm_up_decays_from_the_present_rate_too`.
