# Large saves reached new partners only by luck of timing

**Found by** a seeded test, after other fixes had shifted its timing.

**How it showed.** A part's copies were all with the founders for 41 s after a crowd had come. `every_large_save_has_a_copy_outside_the_founders_soon_after_a_crowd_has_come` allows 40.

**Cause.** Only a save takes copies to new partners. That owner's saves were due every 47 s and took 9, and nothing hastened them.

**Fix.** An owner of large parts waits half as long for its next save if its partners have changed since the last. Saves still take at most half of its time, which a second reader found missing at first. The test is unchanged.

**Cost.** One earlier save for each such change. It was not measured at full size.
