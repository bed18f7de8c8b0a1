# An archive of an export has the held-out text

**Found by** a reading of the project's records. It is still open: `known_bug_an_exports_folder_does_not_have_the_held_out_text`.

**Cause.** `eval` scores that text, so it is in the export's folder. Only `.gitignore` keeps it out of uploads.

**An attempt that we undid.** `export` wrote the text beside the folder, and `eval` looked there. That test then passed, and so did plain `eval`. But three others failed, which use
`held-out.txt` where the guide says that it is, as users' scripts do. And a copy of the folder could no longer be scored. It may be the last copy of that text, which a backup of the folder would then lack.
