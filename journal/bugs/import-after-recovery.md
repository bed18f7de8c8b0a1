# A recovered council did not believe the founder's import

**How it showed.** Two of the first three nodes went for good, and the organiser ran `order recover` on the founder. Nothing
was served, and after `give-up` every part began from random weights.

**Cause.** A census wants two witnesses, and an import has neither a second holder nor a voucher.

**Fix.** It believes an import that is held by the node on which the organiser recovered the council. The chain's first
certificate names that node.

**Test.** `a_council_that_is_recovered_on_its_founder_finds_the_import`, which is the case above, passes.

**Cost.** That node's word is enough for an import, where any other copy takes two members'.

**Tried against it.** Recovered on another node, the council still made every part wait, and `status` advised `give-up`. A
census now also believes the member whom two members name as the run's founder:
`a_council_that_is_recovered_on_another_node_believes_the_founders_import`.

A member knows that name only if it saw the first council's chain and hasn't restarted since the recovery, so after a blackout the parts waited again.
The founder now keeps that chain in the file `import-founder`, and shows it. The organiser's signature is at its root, so it needs no witness.
`a_founder_shows_by_itself_that_its_import_is_the_runs` failed before. At first that let the founder of a run with no import make one up, which
`a_census_takes_no_import_from_the_founder_of_a_run_that_had_none` showed.
Nor can another member use the founder's chain: `a_census_takes_no_import_from_a_member_that_shows_the_founders_chain` fails without that check.
