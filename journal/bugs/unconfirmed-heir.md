# The checker took an unconfirmed heir for a running owner

**How it showed.** In simulator seed 5100010, a join at 575 s was late, and the history said that its expert had had a healthy owner since 569 s.

**Cause.** An `own` line is dated from when the heir asked its council. This heir asked at 569.2 s. By 570.4 s that council's leader was cut off, and four more of the ten members were cut off or paused. The cut healed at 585.9 s, and the heir got
its certificate a second later. It must not serve before that, and the old owner was paused. So the expert had no running owner, which promise 5 excuses. The node was right, and the checker wrong.

**Fix.** The line also says when the heir was `confirmed`, and the check of joins goes by that. The checks of saves and versions still go by `t`.

**Test.** `an_heir_is_no_running_owner_until_its_council_has_confirmed_it`. It also wants a join judged as before while the old owner runs. The seed was replayed at the commit that showed it, with the heir's certificate and announcements traced. Later changes have reshuffled it.

**Cost.** One more field in `own` lines. A history without it is judged as before.

**Tried against it.** We planted 5,890 late joins in the history of a real run with moves and kills. The checker caught 5,444, and 5,447 with the new field taken out. The field is written under the lock that gives the heir its certificate, so it excuses only a time in which the heir could not serve.
