# Every change of 1.0.0-rc.2, and what each cost

[The changelog](../CHANGELOG.md) has what a user can act on, and [the ledger](bugs/ledger.md) has each bug with its test.

## Mended

**Saves, snapshots and text**

- A council no longer keeps its one voter after a crowd has come while the organiser's folder was full or slow ([why](bugs/learners-pile-up.md)).
- `leave` and `pause` say that a node has handed over only when three other running members have confirmed each save, snapshot and piece of text on its disk, and none of its steps went unsaved.
- An owner whose checkpoints of a part stay damaged hands it over by itself after about two minutes, and the part goes on from its last save.
- The last voter of a council no longer says that more members must join, and followers give no notice to a leader that has stopped leading.
- The simulator tries `order recover` on a stranded change of voters and on a small council that has shut out a liar, and its seeds draw `no_pulls`.
- A handover waits for holders of the text that are silent for a moment, where it said at once to keep the folder.
- Saves and handovers end on a link under 1 Mbps, where each attempt could run out of time.
- One member's pleas to keep pieces of the text stop no other copying, and cause no downloads from a mirror.
- `passphrase` and `invite` refuse while the key is being replaced. The one could write the old key back, and the other print a void invite.
- `leave` and `pause` wait for steps that are being held back, and an election doesn't begin that wait again.
- Holders of the text check each other's claims, so members who claim pieces that they lack no longer keep those from being copied.
- A node that 1.0.0-rc.1 had paused or left, or that can't rewrite its settings, no longer says that its folder may go.
- No history of rates holds honest work back for ever. One part that can't be saved holds up no other, `status` names it, and a handover doesn't silently drop its steps.
- A handover that no holder takes waits until one does. It used to drop the part's unsaved steps after 45 s, which now happens only to a part in bad memory.
- Work that is held back is not dropped when its council's clocks keep stopping for seconds at a time.
- Repair sends the saved checkpoint, never waits for a new one, and goes ahead of ordinary saves.
- A part that is to move is repaired while holders refuse its newest work.
- Holders make spare copies of a save whose owner is missing or slow, and every member's `status` tells of saves that stay short of copies.
- After a blackout, a part goes on from its spare copies without an order.
- Small disks no longer fill up for good with copies that were dropped.
- An owner of over 134 MB goes on saving.
- A holder is asked for its copies although the swarm has grown past it, or its council's list is full.
- Any number of voters may return with old disks. The council then asks its members for later saves, uses no version twice and drops no copy of a save that it has forgotten.
- Wrong dates and expiry no longer make a snapshot's id name other weights, a minority of wrong clocks expires none, and the newest complete one stays until a later one is complete. A wrong date at founding no longer stops snapshots, and parts that wait for room are taken.
- Clocks that are wrong together expire no snapshot for ten days, even on full disks or in a run that takes no automatic ones. Nor does time for which the swarm was off. Snapshots' copies are challenged.
- A snapshot that the voters have forgotten, wholly or in part, is listed again with its own weights, as long as a running member has each part.
- After a review, nothing more is taken for an id that was due before it, so it gives no other weights though its holders are away or the leader changes. The run's last snapshot is exempt.
- An ordered snapshot that was forgotten while the calendars were behind is kept until a later one is complete, however late its holders return.
- A lying leader can't have the last complete snapshot of a run with several councils dropped, and `snapshots` checks every complete one with its holders.
- Automatic snapshots don't take the room that is made for an ordered one.
- `order snapshot` orders a second if `order recover` ends the first. No order from before a review or a recovery is taken after it, whatever the calendars say.
- A client that has run since before `order recover` can list the snapshots, though the same member leads again.
- Voters copy the parts of a snapshot that their leader leaves short of copies.
- A holder vouches to a leaver only for copies that it has just read or written. A leaver gives up no snapshot's copy that was once entered for another checkpoint.
- A leader that leaves a snapshot untaken for three minutes is replaced.
- No snapshot takes an older save of a part that waits in a review, and a council that has forgotten one inherits no copy that was never entered, unless an earlier release wrote it. Calendars that were behind in a review don't reopen an ordered snapshot's id.
- A swarm that is off when its daily or weekly snapshot is due keeps a complete one in its place, with any tiers, several councils or full disks.
- A run's last snapshot waits for the last steps to be saved, and is taken even after sixteen ordered ones.
- Parts that wait for room are saved, and so can be exported, after a rollback.
- An export that goes on after a power cut is whole.
- No copy of a snapshot that was once entered is dropped as a stray. Strays that an earlier release wrote stay until their snapshot expires.
- Neither `leave` nor a full disk gives up a snapshot's copy that is marked as entered for copies that aren't.
- No one holder or replica can pass a stray copy off as entered in a forgotten snapshot.
- A passing read error is not taken for corruption, and a node doesn't overwrite a user's files in its folder.
- `add-data` loses neither the tokenizer nor earlier text, and an addition that was lost doesn't block later ones.
- Nodes on one computer count as one disk for the text, and a corpus that fills many caches is kept and called safe.
- A holder's pieces of text count toward anybody's leaving only once it has shown that it has them, and a piece whose keepers are full is kept by others.
- A node gives up a piece of text only for holders that it has just asked, and for another piece only once nearer holders have shown that they have it.
- `add-data` of text whose pieces were lost puts them back.
- A file that a power cut left half-written is removed, and no longer warns for good.
- Work that is held back while a council's machines are suspended is saved when they wake, and no longer dropped.

**Councils**

- Members that `leave` and join again are no longer locked out, and a folder that already has the bad chain heals.
- A council no longer removes a voter whose vote its majority needs.
- A voter whose disk was full counts as before once it has room.
- While leaders die one after another, their parts get new owners and are repaired.
- A council with very slow disks confirms its heirs. A banned signer no longer holds back a small council.
- A council elects again after a lone voter restarts, when its only possible leader is a suspect, after a blackout with a full log, and when a stranger lies about its configuration.
- An import no longer stalls when a snapshot falls due. Such a snapshot is complete only once the import is out.
- After `order recover`, a part whose holders were cut off with the old council goes on when they return.
- `order recover` keeps the warnings of earlier losses, waits for a save that the holder of an older copy has heard of, and needs no `give-up` if the founder was lost before anything was saved.
- A client that had downloaded before `order recover` can download afterwards, though the same node leads.
- A recovered council finds the parts that the founder imported, wherever it is recovered.
- A founder that loses its disk while it is the only voter goes on with no order, if it has the organiser's folder, and undoes no save that it had confirmed.
- A founder that is still alone hosts again after a restart. One that returns with its first disk starts no second council, since the organiser's folder has a note that the run has grown. Without that folder it waits, and says why.
- Of two councils that meet, the one that grew later gives way, however often each had restarted, or else `status` says that they have split. A lying founder can't use that.
- A client that has used a second council reaches the true owners after the merge. The first council doesn't give way because its founder's clock was once ahead.
- A download waits until what a review or a census has found is saved again.
- Neither a blackout during a merge nor a later `order recover` takes a second council's copies for later saves. That holds for an order during the split too, if enough of the first council answer.
- `export --from-folders` takes nothing of a second council, and refuses folders from both halves of a split. Nor does a census take anything from one member that slept through the merge.
- `status` says when a write to the organiser's folder holds up the first saves.
- A council's only voter that restarts hears from its learners, its first members or a former member before it leads, so an old disk seldom starts a second council. One that begins late in a run gives way too.
- A member that leaves a second council hides no true save from a census, if the run had had no blackout before the split or two members of the first council know that save.
- A census during a split outlasts restarts, a second order and a lying founder. A second council's old members never disown what they held before it began.
- A client of the first council stays with it although its founder's clock was once ahead.
- A founder that dies just as its swarm grows again starts no second council from an old disk.
- A review takes a save that follows a forgotten `give-up` and blackout from newcomers too.
- A new run doesn't grow without a note of it in the organiser's folder, even if that is full or can't be read.
- An organiser that is cut off with at most one other member loses no save by `order recover`, even if it gives the order twice.
- `status` no longer says, just after a change of leader, that more members must join.
- A review waits for a save that only one replica remembers, undoes no `give-up` that the voters have forgotten, and needs no order when a remembered save is on no disk.
- A census no longer comes to believe one member's false save, nor waits for one that all its holders lack.
- `status` says when owners wait for a rollback's order.
- A review waits for a remembered save on members that are newer than its record, also after a change of leader. `status` names the one member that remembers it, and its ban ends the wait.
- A `give-up` that ends a review lets no version fall, and doesn't cover holders that go away later.
- A `give-up` that finds a later checkpoint than the last save is warned of, and that save's copies are kept.
- A review waits for a save that one replica remembers on newcomers, though nobody else knows of them, and adopts one after a forgotten `give-up` and blackout.
- Owners go on answering while their council reviews its record, and `saved` never waits longer than 40 s.
- A member that dies is replaced, and its copies are made again, even if no leader lasts for 10 s, as long as they last for 3.5 s.
- A leader that can't keep up with its packets passes the lead on, so that repair doesn't wait for it.
- A voter whose disk is full tells a census or a review of the saves in its log.

**Learning and versions**

- The export no longer gets worse in a long run. Experts are kept within the trainers' filter, and one from an old export that is outside it shrinks until it is back. `scripts/long-run.py` checks this.
- The export chooses experts as trainers do, with slow hosts too. (It is [still worse than their score](bugs/slow-hosts-experts.md) if such hosts miss nearly every round.) Routing biases no longer drift, and layers with unequal numbers of experts stay balanced.
- With few rows for each expert, routing biases no longer rise to their limit, where the export routed otherwise than the trainers.
- No gradient is applied over 32 versions late, not even what compression left out of a push.
- The head's bias no longer sinks.
- A large expert is left out again when it can't be compared with its save.
- A spot check compares an answer's loudest row and others that it draws, where a host could lie in all but the first eight. Its verdict on a large expert lapses after 20 minutes.
- One true answer of a large expert excuses none that is over four times as large.
- Trainers use an expert that is outside their filter once its save bears it out, so they see what an export gives.
- A trainer that starts after most experts have got room late no longer loses the tokens of its first moments from its count.
- Rows under 8 bits are as exact at every width from 8 up. At widths that 8 doesn't divide, their error was up to three times too large and didn't average out.
- Honest trainers whose gradients have little in common no longer lose up to 7% of their weight.
- The count of tokens leaves out experts that wait for room, and goes on when most get room late. It no longer dips when experts move or nodes restart, which took points off the curve and could restart a finished run.
- A client's downloads, `saved` and calls never fall below a save that it has been shown, and it sends a deposed owner no gradient.
- Held-out passages of 64 bytes or more are cut out of every source that repeats them, their own included, at `init` and at `add-data`. So is a document that is up to four times in the held-out text.
- Scoring the held-out text no longer moves experts' biases, so a paused run that is rolled back is exactly its snapshot.

**Members that lie**

- `lookup` returns no host that has been dead for 30 s, whatever one member says, and also after the client has slept. No crowd of impostors hides an expert.
- Calls that wait in their handlers, unacknowledged replies and streams with gaps no longer take a node's memory. Lost short replies no longer take its uplink, nor does one narrow caller lower its estimate.
- A member's pure clients can't fill a host's queue or tickets, a routing table, a relay, a council's list or its leader's waiting calls, or have a loss reported.
- A banned key can't take a relay from its clients, replies can't be turned on another member, and with personal invites no member can hide a sleep.
- No owner or leader can put a part beyond a rollback, turn a rollback into a return to random weights, or have a part's last copies dropped for a save that nobody has.
- No leader can forge, backdate or hide a snapshot, lie about one to `export --snapshot` or `order rollback`, or use up the room for snapshots.
- No leader can have a copy that was never entered put into a snapshot that its council has forgotten.
- No leader can have an owner vouch for a false rollback, hold up a rollback with a review, come to sign alone in a swarm of four or more, or backdate an ordered snapshot.
- A lying leader can't quickly lengthen its council's chain, lower a save's rollback number or overstate the newest snapshot's copies. One that keeps ending epochs is accused.
- A lying leader can no longer make the census after it wait for saves that it made up.
- Crude noise is refused however long its part has truly trained unsaved.
- An owner that answers no pulls loses its shards, and a run's only trainer can have it asked to hand them over. Trainers don't train on a shard that has jumped, or on a lender's word.
- An owner that stops saving a part loses it.
- A young expert that grows many times over between two saves is saved in stages, within seconds, so `leave` no longer waits minutes for it.
- Trainers keep training honest shards while nothing can be saved, notice an owner that keeps sending old weights, and don't follow saves that a patient owner has spoiled.
- Trainers don't train on a shard that is far from its save, even at their first pull or after a slow drift. One that swings an expert about no longer has its owner accused.
- A trainer calls a fast-moving expert itself before it accuses the owner, so a long swing frames nobody.
- An owner's false ages or step no longer stop its heirs from saving, or make their versions fall.
- A client that has met a lying leader finds its successor, where its downloads used to fail for good.
- A new leader believes only 4 minutes of training that it didn't see, and a young part can't claim any age.
- One trainer can't have an honest owner named for false saves, and trainers whom an owner has framed are cleared after 20 minutes.
- A leader that records no saves is accused even if its owners' epochs keep ending.
- An owner accuses no leader whose followers have its save, or are all out of its reach.
- One trainer's flood of gradients can't make the others' count for nothing or come too late, nor hide a reversed one.
- One member can't put hosts to sleep with timestamps, hide an expert by saying `Busy` or by replaying its old record, or fill the DHT's store.
- One member's score can't raise a small swarm's count of tokens, and experts that are away in a rollback don't keep their old rows in it.
- `lookup` doesn't take one server's word while the key's other two have just fallen silent. It can time out for 12 s instead.
- A node that was away when a ban was lifted doesn't hand that ban to newcomers. A join through it can take 2.5 s longer.
- A pure client that is given a ban asks three members at once whether it still stands.
- `lookup` doesn't say that a live expert has no host just after the client was cut off, or after the key's servers died. It times out for some seconds instead.
- A false claim to a lost piece of the text only delays the warning. A node that lacks a piece asks for a kibibyte of one every four minutes.
- Containers on one computer count as one disk for the text, so a trial in containers is never called safe.
- A thief's issuers don't push out the first 128 that a member has met.
- A peer that moves between true addresses earns no more bytes to turn on a forged one.
- Challenges from a peer's forged address don't crowd out its own.
- A node stays under its upload limit, which it could pass by a hundredth. It is paced at 98% for that.
- A client can't make a node take gigabytes, and stalled transfers no longer stop saves and exports, even in an open run.
- A caller that loses most of its replies can't take a node's uplink, nor can requests that never come take its downlink.
- A node can't be made to send its replies to a third party, a relay doesn't write into its own machine or LAN, and neither do a mirror's redirects. All that a mirror sends counts against the monthly limit.
- `init` asks for personal invites, unless it is given `--open` or only loopback and private IP addresses.
- A leader that leaves parts unrun, or ignores complaints of a shard's owner, is replaced within about four minutes.

**The network**

- `lookup` leaves out no host that is only slow or paused, and the first read after a sleep waits for no dead server.
- Members with limits on flows don't make an open node take itself for one behind a router.
- `lookup` asks two servers, so one that lies can't hide a host. `live_experts` lists no dead host's experts after a sleep.
- Two members' false alarms of sleep are soon ignored. In an open run, one address counts once, however many keys it has: when it denies a sleep, tells an open node that it is behind a router, or floods one kind of call.
- A node notices when its uplink falls to under a thirtieth, where it used to flood it for good. A newcomer repeats its first packets sooner, and gets no old bans from a member that has just been admitted again.
- The long calls of a round that is held back no longer overflow the caller's own downlink.
- A forged source address can no longer turn a node's replies on someone else.
- That holds for many short replies too, and false challenges of a route keep no control message from a peer. Callers that lose their replies don't pass for a collapsed uplink while another peer is heard promptly.
- A newcomer is answered by an owner whose own calls keep its uplink waiting for seconds.
- The checker of joins no longer takes an heir that its council has yet to confirm for a running owner.
- A lookup no longer ends at a node that holds only some of a key's records.
- Newcomers reach a host that wrongly takes itself for open, or whose relays have gone deaf. A running node follows its invite's host name, and the restarted sides of a partition merge.
- A connected client learns of later bans.
- Clients and leaders no longer keep a few bytes for every peer that has left.
- A node whose router filters by address alone stops counting as open.
- A call's 3 s run from when it is asked for, before any pacing, in the history too. They are kept when a node suddenly falls to a hundredth of a core.
- Trainers' pushes no longer flood an owner's downlink so that newcomers can't join, and an owner whose certificate callers refuse gets another.
- An owner that is starved of processor hands its parts over, and one whose uplink is full still answers a newcomer's first rows.
- A reader whose own link is too slow no longer says that the council doesn't answer.
- A holder that loses the saves that it is sent can no longer take its owner's uplink.
- `lookup` no longer takes two short pauses of a host for its death.

**Orders, keys and exports**

- `replace-key` keeps the old key until members confirm the new, asks before it shuts members out, drops a thief's text, and works for a lost key or a forgotten passphrase.
- `replace-key` asks about unknown issuers and unknown text together, and an `init` that was killed at its very end can be repeated.
- An order succeeds only once it stands with several members, and a new key takes over every ban and issuer or refuses.
- Orders that came while a disk was full are written once it has room.
- An order that only a few cut-off members have taken is not reported as given, and `replace-key` asks about the issuers of members who are off.
- An order is no longer lost to a replacement of the key that was cut off, or that is running in the same folder.
- `replace-key` asks all members who invited them, and not 256, and with `--lift-bans` it asks about banned issuers too.
- `add-data` no longer refuses other text that has the name and the length of an earlier source.
- A node hands over before a small monthly cap is too near for that.
- An export has its folder to itself, takes the earlier one's place at one instant, keeps the files that it can't get, and never mixes the two sides of a rollback.
- `export --from-folders` doesn't take a snapshot's copy for the last save of a part in a census.
- On Windows and FAT, an export that is killed while it replaces another leaves the old one or the new.
- A personal invite that is printed after the organiser's node has left leads to the members that it last knew.
- A resumed export has no part that is older than the saves at its last start. `transformers` and `load_export` refuse an export that is replaced while they read it.
- No export replaces one with another tokenizer, so no reader gets one's weights with the other's words.
- `export --partial` keeps no tokenizer of another size than the run's.
- An exported tokenizer adds no token that the model never saw, and can pad.
- An export that has no contributors to list keeps the folder's earlier list, and says so.

**Python**

- `RemoteMoE.backward` gives the whole gradient or raises. A forked child and an oversized call fail at once, and a look under `no_grad` cuts no graph.
- `RemoteMoE` ends each batch within 3 s, and large calls don't delay other threads'. A Python trainer's count of tokens leaves out experts that wait for room. The example's loss no longer jumps about.

**A volunteer's machine**

- A node remembers its invite and limits though it rests before it joins. A clock that is set back, or jumps ahead and is set right, keeps the month's count.
- A node in the background is started again after a crash.
- A node starts and goes on with a full disk, waits for the organiser's key, and needs it no more once the run is founded.
- Other users of a computer can't open a node's page, or read its invite from the list of processes.

## Formats

- **Wire protocol 5,** in place of 4. Messages have changed and calls have been added, and the two don't connect.
- **Disk version 2,** in place of 1. Councils' logs and orders have new kinds of entry, `ledger.json` has a new version, and there are a few new small files. So 1.0.0-rc.1 refuses a folder that this release has used, and there is no going back. Folders and exports of 1.0.0-rc.1 are read as they are.

## What it costs

Training is [no slower](cost-of-the-fixes.md). On three seeds, a shortened `home` reached its target in 100 to 102 s against 116 to 125, and `full-size` in 89 to 97 s against 94 to 104.
The longest failover in `full-size` took 17 to 25 s against 13 to 17, and the largest node had 3 to 19% more memory.
With most of the fixes, [a shortened `hostile`](cost-of-the-fixes.md#hostile) learned no slower on three seeds, broke no promise, and named every liar and nobody else.

**Saves, snapshots and text**

- `leave` waits while holders read their copies, for up to 90 s longer. If their disks need more, it says to keep the folder.
- A node whose text is on too few members may take up to a minute longer to say so.
- A snapshot that a blackout interrupts keeps its holes, and one that falls due in a blackout is skipped. The next full one is kept in its place, and `order snapshot` orders a second.
- A council that has had a review takes no snapshot more than ten minutes late. A part in review leaves a hole, or delays the run's last snapshot by up to a day. Each holder syncs its copies of a snapshot twice.
- Each voter makes six small calls a minute to count a snapshot's copies, and more while some are short. A member that holds a stray copy of an earlier release is told to keep its folder until that snapshot expires.
- A leader signs most copies of a snapshot twice. A forgotten snapshot's part is not inherited from one marked copy whose holder signed that mark itself.
- A part that is handed over from a link of under 2.4 Mbps may have only three copies until its heir saves it.
- A part whose handover no holder takes answers forward calls, but learns nothing, for as long as that lasts. `status` names it.
- A trainer that has twice found an expert unlike its save calls it up to five times a second, for up to three minutes.
- On a host whose saves would come over five minutes apart, they take up to half of its link and not a quarter.
- Ordinary saves wait for repairs, and a sender's quota on a disk grows with the number of its parts.
- The bound on a save is up to 2.2 times as wide, and after 5 minutes unsaved an owner may claim ever higher rates. A patient liar gains the same.
- `leave` and `pause` can take up to an hour while steps are held back. Work that moves a shard's matrix by over seven times its size between two saves is held back for minutes. A host keeps up to six more checkpoints of a fast-growing expert in memory.
- The last three nodes of a run are told to keep their folders, and `pause` can take 10 s longer where nobody has room for the text.
- A leader polls its former members for as long as they have copies.
- If every holder reports a rolled-back part's copy lost before it is saved again, and no other copy of it is found, the part waits for `order give-up`.
- After an outage, full disks take no automatic snapshot until older ones have had their time in a running swarm.
- A swarm that is often off keeps more snapshots. A leader fetches up to 25 KB/s to challenge their copies.
- A snapshot takes parts for ten minutes only, and then stays incomplete. Up to two are kept past their time while no later one is complete, and more if they have a waiting part's last copies.
- Each change to the catalog of snapshots, each copy of one and each listing takes a call to a second replica. A holder asks a save's other holders before it drops an older copy.
- After `order recover`, a snapshot's copy that 1.0.0-rc.1 made is believed only if two members have it, or the node that was recovered on.
- A volunteer who hands over has three others read its pieces of text, which takes about 30 s for a full cache. The organiser's node has that done at each start.
- With a corpus of over four caches, a volunteer warns only of lost pieces that are near to its id.
- A volunteer with a large corpus asks the keepers of each of its pieces in turn, which is up to 16 more small calls and a lookup in each survey.

**Councils**

- A founder that restarts before anybody else votes needs the organiser's folder, though not the key. `snapshots` and `order snapshot` call up to about 256 holders. A chain of over 32 certificates gains one in 20 minutes at most, unless signers have vanished.
- A founder that has lost its disk as the only voter needs `order recover` if two of its first members stay away. The organiser's folder has one more small file.
- A voter that leaves is removed about a second later, and a swarm with no spare members may keep one dead voter listed.
- A voter that leaves a council of three asks its peers whether they could take its place, and stays until one has.
- A named suspect may lead a council for 20 s, if nobody else has been elected for 20 s.
- After a blackout, or when most of a council's voters restart together, its parts can't be saved or given to heirs for 12 s more, or for a minute if a voter or one of their holders is away. Their epochs then leap by up to a million.
- A swarm's last member that restarts without the organiser's folder waits for an old member, or for `order recover`. After that order, one or two survivors of a larger council host nothing until a third joins.
- After a blackout, snapshots wait up to 75 s and their list up to 35 s. A second council that has run for long no longer gives way by itself.
- After a blackout, a lying replica can make parts wait until it is banned, even if nobody is away. `status` names it.
- In a run that has had a blackout, a newcomer to a second council that leaves it also hides its saves from before the split for up to 30 s, from a census that hears at most one other who knows them. That is a [known issue](../docs/known-issues.md).
- A census whose members have followed different chains fetches those first, which can add 12 s to each of its searches.
- A council that has been recovered, or whose sole voter has restarted, has up to two more small files on each member. A sole voter with the organiser's folder waits for one write to it before its council grows again.
- A new run saves nothing while its organiser's folder can't be written. `status` says so.
- After a recovery or a blackout, a swarm that is too small to save may refuse downloads of some parts, and `export` then takes 40 s longer.
- `saved` asks a second replica, which takes one more round trip. A member and its pure clients share one 48 MB of each peer's memory.
- After an election, a member that the last leader had already missed is awaited for as little as 3.5 s.
- A voter that can't reach the owner of a part at rest may cause a needless election, twice an hour at most.

**Learning**

- A push's residual is cleared after 16 versions. Where the trunk's gradient is compressed as hard as `loom`'s, that cost 0.07 bits in a small study.
- Experts that get under four rows between their steps are balanced more slowly.
- A trainer that starts while most experts have only just got room counts the tokens short for a while, by what was learned since the curve's last point.
- A newcomer fetches up to twice the trunk, and waits up to 20 s for a council. Trainers fetch up to 10 KB/s of shards' saves. A loud expert that is truly saved is trained with, until it has shrunk.
- A newcomer doesn't train while a shard has neither an owner nor a save within reach.
- Where honest gradients hardly agree, a liar's count for up to half as much again as before. Its bound is the same.
- While no save can be had, a trainer doubts a shard's false weights for a minute at most.
- A trainer that lies is heard again every 20 minutes, until it is accused anew.

**The network**

- A first `lookup` also dials the key's servers, and so times out more often. `live_experts` takes a round trip.
- A held-back round with calls of over 128 KB takes up to a second longer. A join through a banned node takes up to 2.5 s longer.
- On a new route, a reply that is far larger than its request can wait for a round trip. Handlers can take 16 MB more. Two liars can cause four more short interruptions in five minutes.
- `lookup` takes a round trip longer. It times out for 10 s if a listed host can't be reached and was not lately heard, and on home links for about 1% of new clients' first tries.
- A read of a key that is under 12 s old asks all its servers. After four alarms in five minutes, a sleep with stopped clocks is noticed up to 4 s late.
- A trainer's calls have up to 0.75 s less time, and `call_s` includes their wait. After a short outage, its next push to that owner may be refused for up to 48 s.
- A member's node and its pure clients have one share of a busy host between them.
- A host under pressure sheds load over tens of seconds, and not at once. Its replies have 4 more bytes for each of its experts.
- A caller that has lost most of what it was sent for two seconds is sent less for six more, down to 4 KB/s. An uplink of under 5 Mbps may take longer to be learned.
- A peer with a limit on flows takes about a second longer over its first connection through a relay that the other side hasn't probed.
- A node that was starved of processor may host nothing for five minutes.
- Dials to a dead open node also go through other members, for as long as it is dead. That took 1.5 KB/s a node in `thousand`, and 11 KB/s in `night`, with nearly half of its nodes off.

**Commands, files and Python**

- `replace-key` needs `--void-unknown` to shut out members that the folder has no record of. `recovery.key` has no passphrase.
- `replace-key` takes minutes in a large swarm, and the next order finishes one that was cut off, even if no member had heard of it. `next-organiser.key` has a new version.
- A volunteer reads its text three times over after it starts, a piece every 2 s, and a few pieces a minute from then on.
- A node may leave three minutes' traffic of its monthly cap unused.
- An order takes 15 s in a swarm that has shrunk to two members, and is not confirmed in one that has shrunk to one.
- An order fails, though those in touch obey it, while half of the members are away and no council answers.
- `init` refuses a source that is one text about 50 to 200 times over, since all of it is held out.
- Without `--held-out`, `init` reads its files twice. On FAT, an export that replaces another is written twice.
- Members of a run with personal invites keep a file of the issuers that they have met.
- An export of a swarm that trains fetches nearly everything again after it is cut off. One with `--snapshot` doesn't.
- An export from the swarm that 1.0.0-rc.1 left unfinished begins anew.
- `RemoteMoE.backward` raises when one expert gives no gradient, unless the layer has `partial_gradients=True`.
- `RemoteMoE` refuses what its link can't carry in 3 s, where it used to wait; call `swarm.wait_for_link()` first. Its wait for the experts is now in its constructor.
- An `init` or `add-data` that 1.0.0-rc.1 left unfinished begins anew.
- A script that hands out `invite.txt` for a public address or a host name must give `init --open`.
- On Windows and macOS the page's address holds a key that changes at each start.
