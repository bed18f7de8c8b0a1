# Over 4,500 trainers pushed each other out of a host

**Who found it.** A reading of the project's records.

**How it showed.** A host that 5,000 trainers called in turn kept closing the connection that was needed next.

**Cause.** It has a connection from every trainer, and kept 4,608, which left the planned 4,000 little room.

**Fix.** It keeps 8,000. That moves the bound and doesn't remove it, but [the design's other bounds](four-thousand-members.md#what-binds-at-20000) come at about that size.

**Test.** `a_host_stays_connected_to_five_thousand_trainers` had been expected to fail.

**Cost.** By arithmetic, a full table takes about 240 MB where it took 140. Only open connections take memory, but a flood of keys can fill it.
