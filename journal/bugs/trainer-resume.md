# `Trainer` resumed without its checkpoint's weights

Found by the tester of Python and of exports in other programs, at the start of the round. The loss at step 41 was 5.34,
where it had been 0.01 at step 40. With `save_total_limit=1` the good checkpoint was then deleted.

**Cause.** `transformers` translates a file's names when it loads them, and back when it saves. `Trainer` resumes with
`load_state_dict`, which translates nothing and isn't strict.

**Fix.** The `hivemesh` class translates in `load_state_dict`. A `nemotron_h` has none of our code, so it is exported
under the loaded model's own names: `model.` for `backbone.`, and a block's experts in one tensor. `transformers`
reverses only the translations that it used. Our readers take both forms.

**Test.** `test_trainer_resumes_with_its_checkpoints_weights`, and
`test_a_nemotron_h_with_a_tensor_for_each_expert_is_the_same_model` for earlier exports.

**Cost.** A program that reads a `nemotron_h`'s tensors by name must change. A block's experts can't be split between
files, so a file may pass `--file-mb`. Earlier exports keep the fault until they are exported again.
