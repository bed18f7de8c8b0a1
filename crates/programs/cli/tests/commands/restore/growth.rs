//! A run that goes on with more experts.

use super::*;

#[test]
fn a_grown_run_begins_at_the_exports_loss_uses_its_copies_and_keeps_the_credit() {
    let workspace = Workspace::new();
    let read = |name: &str| -> Value {
        serde_json::from_slice(&fs::read(workspace.path(name)).unwrap_or("[]".into())).unwrap()
    };
    let nodes = workspace.swarm(2);
    until("the saved model has learned, and has contributors", || {
        saved_bits_per_byte(&workspace, &nodes[1]) < 2.0
            && read("model/contributors.json")[0]["tokens_trained"].as_u64() > Some(0)
    });
    drop(nodes);
    let earlier = read("model/contributors.json");

    for (grid, cause) in [("[2,2]", "only grows"), ("8", "list of sides"), ("[300,300]", "number of experts")]
    {
        workspace.refuses(&format!("init larger --from model --data text --set grid={grid}"), cause);
        assert!(!workspace.path("larger").exists());
    }
    let line =
        format!("init larger --from model --data text --set grid=[4,6] --address 127.0.0.1:{}", free_port());
    let invite = workspace.json(&line)["invite"].as_str().unwrap().to_owned();
    let _founder = workspace.join("second", "--key larger --found --host-only");
    until("it is exported", || workspace.output("export begun --dir second").status.success());
    fs::write(workspace.path("sample"), "the fox saw the owl\nthe cat saw the hen\n".repeat(50)).unwrap();
    let [loss, begun] = ["model", "begun"].map(|model| {
        workspace.json(&format!("eval {model} --held-out sample"))["bits_per_byte"].as_f64().unwrap()
    });
    assert!((begun - loss).abs() < 0.05, "{begun} against {loss}");

    let _others = ["w0", "w1"].map(|name| workspace.join(name, &format!("{invite} --port 0")));
    let weights = |folder: &str| fs::read(workspace.path(folder).join("model.safetensors")).unwrap();
    let first = weights("begun");
    // The originals' eight, the copies' eight, and one more.
    until("a copy has learned", || {
        workspace.output("export later --dir w0").status.success() && experts(&weights("later")).len() > 16
    });
    until("every expert has learned, and differs from every other", || {
        workspace.output("export later --dir w0").status.success() && {
            let later = weights("later");
            let [first, later] = [&first, &later].map(|bytes| experts(bytes));
            later.len() == 24 && first.is_disjoint(&later)
        }
    });
    assert_eq!(experts(&first).len(), 8);
    let later = read("later/contributors.json");
    assert!(earlier.as_array().unwrap().iter().all(|one| later.as_array().unwrap().contains(one)), "{later}");
}

/// The different input matrices that the experts have.
fn experts(file: &[u8]) -> std::collections::BTreeSet<&[u8]> {
    let tensors = safetensors::SafeTensors::deserialize(file).unwrap().tensors();
    let inputs = tensors.iter().filter(|(name, _)| name.starts_with("experts.") && name.ends_with(".input"));
    inputs.map(|(_, tensor)| tensor.data()).collect()
}
