# Building on an open model

**The problem.** No run could start from an open model, and a month of 300 volunteers is three days of one card. So the question was whether a
swarm's experts, added to a frozen model, learn new text better than what one machine can do. In the only trial they didn't.

## The design

These choices were argued, and not measured.

- The experts' own first weights come from the run's seed and are not zero. The projection up is, so the model starts exactly as it was, and
  the hosts needed no change.
- They follow whole blocks, by hooks. Every decoder has blocks, while its feed-forward layers have many names and forms. The model's own tensors stay as they are.
- The stream's size differs widely among models and among tokens, and the swarm has one learning rate for shared parameters. So a site adds
  `gain / expert_width × rms(stream) × up(rms_norm(experts))`, and the gain does the work of a learning rate.

## The trial

`python/benchmarks/open_model.py`, with SmolLM2-135M and this folder's files as of "Record one run of home against 1.0.0-rc.4", end to end. Every run had the same
80 batches of 512 tokens and the same 4,096 held-out tokens, with products in 16 bits, on one core of a busy, shared machine. So times say nothing, and are left out.
There was one seed, and the best settings were chosen on the same held-out tokens. The experts were 32 of 128 x 256 x 128 at four sites, two a token, with 0.6M shared weights.
No step failed.

| | setting | held-out bits a token |
| --- | --- | --- |
| as it was | | 5.923 |
| experts | gain 4 | 5.387 |
| | gain 16 | 5.240 |
| | **gain 64** | **5.084** |
| | gain 256 | 5.347 |
| LoRA, rank 16 | rate 0.001 | 4.899 |
| | rate 0.003 | 4.762 |
| full | rate 0.0002 | 4.722 |
| | rate 0.0005 | 4.692 |

The experts gained 0.84 bits, LoRA 1.16 and the full fine-tune 1.23. Both of those did best at the higher of their two rates, so they may do better still.
The first guess at the gain, 4, was sixteen times too low.

**What it doesn't show.** Experts could win only where a text has more to learn than LoRA can hold, which takes far more tokens than these. Nor was the gain tried with many
trainers, when the swarm's rate is higher. A fair next trial has 100M tokens or more, on a card. Until then the guide recommends LoRA.

## Saving

The first `save` waited for each expert's last step in turn, and downloaded each twice. While others train, that would have cost a wait for a
save for every expert. It now notes all steps first, and fetches eight at once. On the trial it went from 67 and 77 s to 22 and 12, though the machine's load differed too.

| experts, on a local swarm | `add_experts` | `save` after training | again | `load_experts` |
| --- | --- | --- | --- | --- |
| 16 | 1.0 s | 4.1 s | 2.0 s | 0.01 s |
| 160 | 1.1 s | 45 s | 20 s | 0.01 s |
