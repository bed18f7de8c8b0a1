# An order was refused just after `replace-key` was killed

**How it showed.** `a_replacement_that_is_killed_leaves_a_key_that_works_and_can_be_repeated` failed in one full run of the tests.
The next order said that the key had been replaced, though the folder had the new one too.

**The cause,** by reading. The killed command had reached only some members. The order first asked whether the new key had
been taken, and found that it had not. It then went on with the old key, and met the replacement.

**The first fix** repeated an order that was refused for its key.

**Tried against it.** Two orders were reported as given, and then lost.

- The killed command had told one member, who then went off. The others confirmed an order of the old key, and the member brought back the
  replacement, which voided it.
- An order came while `replace-key` was running, after that had read the standing orders.

**The fix.** The new key's file holds the signed replacement. An order that finds that file passes the replacement on, waits until
several members have it, and then uses the new key. If it can't, it says to run `replace-key` again. It never goes on with the old key, so the
first race and its fix are gone. Orders share a lock in the folder, which `replace-key` takes for itself.

**The tests.** `an_order_stands_though_a_member_returns_with_a_replacement_that_was_cut_off` and
`an_order_that_is_given_during_a_replacement_stands_or_is_refused` force their races, and both failed with only the first fix.

**The cost.** `next-organiser.key` has a new version. A replacement that was cut off takes effect even if no member had heard of it, and
with the standing orders of that time. The order that finishes it may ask for both passphrases. `replace-key` is refused while another order runs
from the same folder. An order from another copy of the old key is still voided if it comes during a replacement, as a thief's must be.

**Tried against it again.** On real processes `replace-key` was killed at each of its syncs and at every second packet from the 30th on, about 270 times in all. That was in open runs and those with personal invites, with a
lost key, with two passphrases, with the new key's file cut down to its first version, and with the finishing order killed too. Each time the next order stood on every
member, or said to run `replace-key` again, which then worked. A ban outlasted them all, and no lock was left. A script has only one `HIVEMESH_PASSPHRASE`, so with two passphrases it can finish
only what members have already heard of. The same goes for a file of the first version. But [`passphrase` and `invite` took no lock](old-key-written-back.md).
