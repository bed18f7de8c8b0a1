# Members that left and came back were locked out

**How it showed.** A swarm shrank to one or two nodes by `leave`, and grew again. Some members then refused every
certificate of their council, also after a restart. In a large run a client could refuse honest owners in the same way.

**Cause.** The receiver of an abridged chain guessed its parent: the earliest known certificate whose signers fitted. A
node that signs alone for the second time fits its first certificate too, so the member kept a chain that skipped those
between. It then took the skipped ones for forgeries by a former sole signer.

A second cause turned up on reading. A sole signer's certificate could replace one that two had signed. A member that
had last seen the council at three was then shown a chain that went round all that it knew, as a forgery would.

**Fix.**

- An abridged chain begins with a stub that has its parent's number. A receiver that lacks that parent sends no bookmark
  until it has been shown a whole chain.
- A sole signer replaces only what it signed alone itself. That is a new command, `CertifyAppended`, so that old logs
  replay to the same state.
- A known chain may still skip: an old `mandate-N` does, and anybody can make one. The end of the true chain is then
  hung on the known one, wherever two known signers have signed it. The doubted certificates are not kept, so a former
  sole signer can't slip keys in. A client also accepts an owner for whom two signers of one known certificate have signed.

**Tests.** `a_swarm_that_has_shrunk_to_its_founder_grows_again` and
`a_small_swarm_goes_on_after_its_members_have_left_and_come_back` failed before and pass. `trust/src/tests.rs` has the
client's case, the second cause, a chain that skips, and random councils. `wandering.rs` draws comings and goings.

On real processes, 1.0.0-rc.1 locked a volunteer out after one night of leaving and joining, and this version locked
nobody out. Started on the folders of that failed run, it took the volunteer back within 90 s.

**Cost.** Four bytes or so for each abridged chain, and a certificate or two more each time that a council shrinks under
three. A member with a skipping chain heals only once two signers that it knows have signed a later certificate.

**Tried against it.** By reading: a grafted chain is verified like any other, so a liar gains nothing that it couldn't send
whole, and two signers of a known certificate could already be shown with the chain up to it. The random stories passed on
thirteen more seeds with every node required to own a part.
