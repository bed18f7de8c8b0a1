# An export from folders credited a banned member

**Found by** the second tester of the operator's tools.

**How it showed.** A member was banned just before the nodes stopped, and `export --from-folders` listed it as a contributor.

**Cause.** Nodes wrote down whose credit is withheld only when they compared tables, which among 4,000 is every half hour.

**Fix.** They write it within a second of any change of the orders.

**Test.** `folders_withhold_the_credit_of_a_member_that_was_banned_just_before_they_stopped`.

**Cost.** A digest of the orders each second.
