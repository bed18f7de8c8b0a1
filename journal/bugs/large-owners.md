# An owner of over 134 MB stopped saving

**How it showed.** Three nodes with nearly empty disks never saved 160 parts of a model of 200 MB.

**Cause.** Each disk took at most 128 checkpoints or 128 MiB from one sender, and all of an owner's parts go to the same
partners.

**Fix.** The quota grows with the number of the sender's parts on that disk, each of which a replica has confirmed as the
sender's. Half of the disk's limit would only have moved the bug to larger owners.

**Test.** `three_nodes_with_room_save_a_model_of_450_mb`. On three real processes, a snapshot of the 200 MB model is now
complete in 30 s, with 505 parts on one owner.

**Cost.** A hostile owner can take four checkpoints' room for each part that it has been given, with no other cap.
