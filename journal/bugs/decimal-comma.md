# A decimal comma multiplied a limit by ten

**Found by** the tester of the page, in a browser, at the start of the round.

**How it showed.** Typed into the page, "0,5" cores gave 5, and "20 GB" of disk gave 20 MB.

**Cause.** A browser's fields for numbers drop the keys that they don't expect.

**Fix.** They are text fields, and the page reads them itself. It takes a point or a comma. It refuses a unit, and "1,000", which
could be either of two numbers.

**Test.** `what_is_typed_is_what_is_set_or_else_it_is_refused` and `the_first_page_takes_a_decimal_comma_and_refuses_a_unit` type
key by key in Chromium.
