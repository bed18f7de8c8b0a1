# Former names

**Decision.** The code and the documents use the word of the paper or RFC wherever there is one. Until `ac7df5c` they
had many words of their own, so that the README never said "Raft", and `Ledger`, `Claim` and `Keeper` were three types
each. These tables are for readers of older commits. [The glossary](../docs/reference/glossary.md) has the words that we kept.
Names in files, in signed strings and in the reports did not change.

## Raft and custody

| old | now |
| --- | --- |
| `Seat`; `consensus::Replica` | `Replica`; `RaftNode` |
| `Chair`; `Office` | `Scheduler`; `LeaderState` |
| `Roster`; `Reseat`; edition; standby | `Configuration`; `ConfChange`; revision; spare learner |
| `Envelope`; `Consent`; `Canvass`; `Ballot::Trial` | `RaftMessage`; `RaftCall`; `RequestVote`; `CampaignType::PreVote` |
| `Position`; `Image`; `Standing` | `LogId`; `PersistentState`; `LogTrust` |
| `Ledger`; `Line` | `CouncilState`; `PartRecord` |
| `Strike`; `Recall`; `Vacate` | `ReportLostCopies`; `ReportMissedSaves`; `Unassign` |
| `Brief`; `Duty`; `Summons`; `Report`; vigour | `Assignment`; `PartTask`; `DuePoll`; `MemberReport`; weight |
| `Warrant`; `Seal`; `Certificate` | `FoundingKey`; `RootCertificate`; `SignersCertificate` |
| `Mandate`; `Deed` | `LeaderCertificate`; `OwnershipCertificate` |
| `Member`; `Post` | `Member`, `PartOwner` and `CopyHolder`; `CouncilMembership` |
| `check_save`; `owner/schedule.rs`; `owner/pace.rs` | `would_accept`; `owner/due.rs`; `owner/interval.rs` |
| `Vault`; `Tenant` | `CheckpointStore`; `PartHost` |
| `Deposit`; `Receipt`; `Verdict` | `PartCopy`; `StorageReceipt`; `SaveStatus` |
| round and lane (of saves); keeper; vital | batch and `SaveQueue`; holder; shard |

## The network

| old | now |
| --- | --- |
| `Life`; `Membership`; `Touch` | `Incarnation`; `AccessPolicy`; `OnlineTracker` |
| `Note`; `Farewell`; seal | `ControlMessage`; `CloseCode`; MAC |
| `Knock`; `Seen`; `Whereabouts` | `DialBack`; `ObservedAddress`; `Candidates` |
| lodger; lodging; `Detour` | relay client; allocation; `RelayPath` |
| `Shaper`; `Calendar`; `Queue`; `Usage` | `LeakyBucket`; `Reservations`; `FairQueue`; `Utilisation` |
| keeper (DHT) | server, which holds one of a key's replicas |
| doors; knock; greet; walk | bootstrap addresses; dial; ping; iterative lookup |
| `Sealed`; `Edition`; `Vigil` | `SignedAnnouncement`; `SequenceNumber`; `AwakeProof` |
| `Library`; `Inventory`; census and shard (of the corpus) | `CorpusStore`; `Bitfield`; survey and chunk |

## Training

| old | now |
| --- | --- |
| `Whitener`; `Recipe`; `Feedback` | `Preconditioner`; `Hyperparameters`; `ErrorFeedback` |
| `Learner`; `Mixture` | `TrainablePart`; `MoeLayer` |
| `Packed`; step and counts; follow | `Quantized`; scale and codes; `apply_top_k` |
| `push.rs`; `rotated.rs` | `power_sgd.rs`; `eden.rs` |
| `Pace`; `Means`; `Lesson`; `Exchange` | `StepPlanner`; `Resources`; `StepStats`; `TrunkExchange` |
| confidence; lanes; `Valve`; `Turnstile` | `aimd_factor`; slots; `CallPacer`; `Backpressure` |
| `Claim`; `Knowledge`; insist | `OwnershipClaim`; `OwnerCache`; hedge |
| `Kept`; `Tenancy`; parting | `TicketRecord`; `OwnedPart`; draining |

## The node and its tests

| old | now |
| --- | --- |
| `Charter`; `Papers`; `OrderBook`; `Bulletin` | `SignedRunFile`; `LoadedRun`; `OrderSet`; `OrderGossip` |
| `Card`; `Room`; `Organs`; `Book` | `Profile`; `Capacity`; `Inner`; `AccusationSet` |
| the crates `weather` and `witness` | `scenario` and `history` |
| `Witness`; `Scribe`; `Ledger` | `RunRecord`; `NodeRecorder`; `RunData` |
| `Director`; `Order`; roll call | `Nemesis`; `Action`; reachability sweep |
| `Keeper`; `Stage`; `Brief`; `Trial` | `Supervisor`; `Lab`; `Launch`; `Simulation` |
