# UTF-8 that was appended to UTF-16 was trained on as nonsense

Found by a tester of Python, exports and data. Nothing was said.

**Cause.** Any two bytes are a letter in UTF-16.

**Fix.** A file in UTF-16 is refused if 64 bytes of it, or a last line of six, read as words in UTF-8.

**Test.** `utf8_that_was_appended_to_utf16_is_read_or_refused`, `utf16_is_refused_only_if_it_goes_on_in_utf8`.

**Cost.** Under 128 bytes in the middle of a file may go unnoticed. A sound file could be refused by chance, and must
then be saved as UTF-8.
