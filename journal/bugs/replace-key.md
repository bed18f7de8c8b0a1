# `replace-key` from a backup destroyed the key and left the thief in charge

**How it showed.** The backup predated the volunteers' invites. No member confirmed the replacement, the backup's key was
gone, and the stolen one still worked. With a forgotten passphrase or a lost key the command didn't run at all, and a
thief's added text outlived it.

**Cause.** The key's file was overwritten first. The new key voided every issuer that the folder didn't know, so the
guest refused the very members that it had to tell. The recovery key was sealed with the same passphrase.

**Fix.** The command first asks members who invited them, and changes nothing while an issuer or added text is unknown
and the organiser has not said whose it is. The new key goes into a file of its own, then to those who will be shut out,
then to those who stay, and takes the old one's place once they confirm. Any later order finishes a replacement that was
cut off, and a repeat takes a higher number. The recovery key is not sealed, and a lost or damaged key's file is made anew.

**Tests.** In `tests/commands/keys.rs`: `a_backup_replaces_a_stolen_key_and_keeps_those_who_were_invited_since`,
`members_whom_a_new_key_shuts_out_obey_the_old_one_no_more`, `a_key_that_is_lost_damaged_or_sealed_for_good_is_replaced`,
`a_replacement_that_is_killed_leaves_a_key_that_works_and_can_be_repeated` and `a_new_key_undoes_a_thiefs_text_and_bans`.
All five reproductions on real processes failed before and pass now.

**Left.** A recovery key that 1.0.0-rc.1 sealed needs
its passphrase.

**Cost.** Shutting out a thief's members takes `--void-unknown`. Whoever reads `recovery.key` needs no passphrase.

**Tried against it.** A backup that lacked both an issuer and the organiser's own added text was asked only about the
issuer, and `--void-unknown` then dropped the text unasked. Both questions now come together
(`a_backup_that_lacks_both_issuers_and_text_asks_about_both_at_once`). The invites of members who were off were voided
unasked too. Each member of a run with personal invites now keeps the first 128 and the last 256 issuers that it has met in a file, and the command asks
for those. `a_backup_asks_before_it_voids_the_invites_of_members_that_are_off` failed before. A member can make issuers
up, which costs the organiser a `--void-unknown`.

**An issuer that no sampled member had met** was voided unasked, since the command asked 256 members. It now asks every owner and holder
that the councils name, and for up to five minutes whomever those name in turn: each answer has 16 more members.
`the_issuer_of_every_member_is_found_however_many_there_are` has 600, and its first form missed 345 of them before. By our estimate it costs
a few minutes and 40 MB among 4,000, which was not run. No member can know of invites that nobody has used. If they are voided by mistake,
another `replace-key --keep-issuer ID` makes them good again.

## A newcomer that joins through the thief

The replaced key could still sign a run file, and a newcomer that asked the thief took it: `a_replaced_key_gives_no_newcomer_a_false_run_file`. Its invite names only the run's first key.
If it hears only the thief, it gets the very packets that it would if that key had never been replaced, so no rule can mend this for such an invite. Later invites could name the new key too. That changes their format, and was not built.

We tried what needs no new format: a new run's founding id, which invites already carry, became a hash of its run file. With all 64 bits the test's newcomer refused the thief, but a run file with a random id, as every existing run has, no longer opened.
With 16 bits to mark the new kind, both held, and the tests of foundings passed. But that leaves 48 bits, which by our estimate one graphics card matches within a day. It helps no existing run, and one of those in 65,536 would bear the mark by chance and be shut out. We kept neither.

**The fix.** An invite now ends with 128 bits of the run file's hash, 34 characters in all, and a newcomer opens no other file. Every node adds that to the invites that it gives out, and `join --key` to the organiser's, so existing runs gain it too.
The test was an expected failure, from a reading of the project's records.

**Its limit.** Invites without it still open. A newcomer with such an invite that hears only the thief gets the very packets of a run whose key was never replaced, and must join that one. Only refusing every older invite would stop it.

## A rival first council

The replaced key stays good for the generations that it had founded, so its thief could found one of them again. A node that had yet to meet the true council believed that one: `a_replaced_key_founds_no_rival_first_council`.
The test asks a new store of chains, with a member's keys. It doesn't play the thief's council.

We tried believing only the present key, unless the chain's root is known already. The same store then refused the true council, so no newcomer could have used the run. Both roots are the very same certificate, so only the new key could tell the chains apart.
It would have to name each council's founder in the replacement, which changes an order's format, and was not built. The test's chains are of the first generation. `order recover` with the new key begins a later one, which a node prefers once it has seen it.

**The fix.** The founder writes its own id into the run file, which invites pin. A first council's chain must begin with that node alone. The test was an expected failure.
[Anchors](rival-councils.md) do the same for a run that an earlier release founded, and for a generation that the stolen key had recovered.

## A thief took every place for ordered snapshots

No order drops a snapshot, so sixteen of a thief's kept the organiser from taking any for 90 days. A reading of the project's records found it.

**The fix.** Once the key has been replaced, ordered snapshots have four of the eight spare places too. The test is `a_new_key_takes_snapshots_though_a_thief_has_used_up_the_places`.
The cost is the room for them. A thief of a later key can use those up as well.
