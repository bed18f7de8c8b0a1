# An old backup replaced a later GGUF file

**Found by** the fourth testers of clients and of the operator's tools, each by itself.

**How it showed.** In a folder that also had safetensors, `export --format gguf --from-folders` replaced a file of step 49 with one of step 21.

**Cause.** The GGUF file was judged by `versions.json`, which was that of the safetensors.

**Fix.** It has its own versions, in `.gguf-origin.json`.

**Test.** `a_gguf_beside_safetensors_is_judged_by_its_own_saves`.

**Cost.** One hidden file. A GGUF file of an earlier release is still judged by `versions.json`.
