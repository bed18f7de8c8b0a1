//! One slip of a card that is otherwise sound. A filter between the node and the real driver plays it.

use std::process::Command;
use std::time::Duration;

use hivemesh_card::{Failure, Gpu};
use hivemesh_model::device::{Device, WeightGradient};

/// In the script, `$SLIP` makes this substitution once.
fn open_with(script: &str, substitution: &str) -> Gpu {
    let slip =
        format!("perl -e '$| = 1; while (sysread STDIN, $_, 1 << 20) {{ $done ||= {substitution}; print }}'");
    let script = script.replace("$SLIP", &slip).replace("$DRIVER", r#""$0" --driver --software"#);
    let mut command = Command::new("sh");
    command.args(["-c", &script, crate::DRIVER]);
    Gpu::open(command, Duration::from_secs(300), 1 << 30).unwrap()
}

/// Has the card multiply 1.5 by 3.
fn product_with(script: &str, substitution: &str) -> Result<Vec<f32>, Failure> {
    let gpu = open_with(script, substitution);
    let product = gpu.weight_gradient(&gpu.upload(&[1.5], 1), &gpu.upload(&[3.0], 1)).rows(0..1);
    gpu.failure().map_or(Ok(product), Err)
}

#[test]
fn one_wrong_bit_in_memory_in_a_kernel_or_in_a_reply_is_caught_before_the_result_is_used() {
    assert_eq!(product_with("$SLIP | $DRIVER", "s/no such bytes//"), Ok(vec![4.5]));
    for (place, script, substitution) in [
        ("the 1.5", "$SLIP | $DRIVER", r"s/\x00\x00\xc0\x3f/\x04\x00\xc0\x3f/"),
        ("the kernel's factor of 1", "$SLIP | $DRIVER", r"s/\x80\x80\x80\xfc\x03/\x81\x80\x80\xfc\x03/"),
        ("the 4.5", "$DRIVER | $SLIP", r"s/\x00\x00\x90\x40/\x01\x00\x90\x40/"),
    ] {
        let product = product_with(script, substitution);
        assert!(matches!(product, Err(Failure::Disagreed(_))), "a slip in {place} gives {product:?}");
    }
}

#[test]
fn a_wrong_bit_is_caught_though_its_buffer_is_used_for_something_else_before_anything_is_read() {
    let reuses: [fn(&Gpu); 2] =
        [|gpu| drop(gpu.upload(&[7.0], 1)), |gpu| drop(gpu.norm(&gpu.upload(&[7.0; 999], 999)))];
    for reuse in reuses {
        let gpu = open_with("$SLIP | $DRIVER", r"s/\x00\x00\xc0\x3f/\x04\x00\xc0\x3f/");
        let factor = gpu.upload(&[3.0], 1);
        let product = gpu.weight_gradient(&gpu.upload(&[1.5], 1), &factor);
        reuse(&gpu);
        assert!(product.rows(0..1)[0].is_nan() && matches!(gpu.failure(), Some(Failure::Disagreed(_))));
    }
}

/// See `journal/bugs/card-between-checks.md`.
#[test]
#[should_panic(expected = "a wrong product is used")]
fn known_bug_the_same_slip_in_both_runs_of_a_kernel_is_caught_before_the_result_is_used() {
    let product = product_with("$SLIP | $DRIVER", r"s/\x80\x80\x80\xfc\x03/\x80\x80\x80\x80\x04/g");
    assert!(product != Ok(vec![9.0]), "a wrong product is used");
    assert!(matches!(product, Err(Failure::Disagreed(_))), "{product:?}");
}
