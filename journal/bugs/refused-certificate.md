# An owner didn't notice that callers refused its certificate

**How it showed.** [Three earlier bugs](../a-thousand-nodes.md) left owners with certificates that callers couldn't follow, and their parts could not be called until they moved.

**Cause.** An owner renewed its certificate only for the faults that it knew of, and a caller said nothing.

**Fix.** A caller that refuses a certificate tells the owner (`CertificatesRefused`). The owner asks its council's replicas for new signatures, keeps none of the old, and shows them with the chain that it has now.

**Test.** `an_owner_whose_certificate_is_refused_gets_another` plants a bad certificate. It had been expected to fail.

**A sibling.** A client that had refused a host left it out for a minute, whatever certificate it had by then. One that finds no other owner now asks it again every 3 s.
`a_client_that_has_refused_an_owners_certificate_soon_takes_its_next` fails without that.

**Cost.** One more call on the wire. Anyone can say that it refuses, which costs a council two signatures for each part every 30 s at most, and the part is served meanwhile.

**If the council's own chain is at fault,** new signatures don't help, and nothing else that an owner could fetch would. But an owner keeps only a chain that it has checked, by the code that callers use. By reading, they differ only if they
follow [rival councils](second-council.md), or if one has not yet heard that [the organiser's key was replaced](replace-key.md). Those are mended where they arise, so we built nothing here.

**Tried against it.** By reading only. A false refusal can't get an heir a certificate that its leader hasn't confirmed, since only a part that has been confirmed is renewed, and the old certificate is shown until the new one is whole.
