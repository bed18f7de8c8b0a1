# An import stalled when a snapshot fell due

**How it showed.** 96 experts of 3 MB, 48 nodes, a founder on 10 Mbps, and the hour struck: after 900 s, 19 parts ran.

**Cause.** The snapshot took the imports, which only the founder had. Its repair sent every member to fetch from the
founder at once, past the limit that owners keep to, and all fetches timed out and began again.

**Fix.** A snapshot takes an imported part only once its first owner has saved it.

**Test.** `an_import_gets_out_though_an_hourly_snapshot_falls_due`, which is the case above, passes.

**Cost.** A snapshot that begins during an import is incomplete until the import is out.

**Tried against it.** Twenty random imports over a slow link, with a snapshot due every minute and with deaths, leaves,
partitions and blackouts, all got out whole.
