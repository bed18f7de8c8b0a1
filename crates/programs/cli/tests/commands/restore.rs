//! The way back when no swarm is left: an export from its nodes' folders, and a new run from that.

mod growth;

use std::collections::BTreeMap;
use std::path::Path;

use super::*;

fn files_under(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let under = |path: PathBuf| match path.is_dir() {
        true => files_under(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(dir).unwrap().flat_map(|entry| under(entry.unwrap().path())).collect()
}

fn bits_per_byte(workspace: &Workspace, model: &str) -> f64 {
    workspace.json(&format!("eval {model} --data text"))["bits_per_byte"].as_f64().unwrap()
}

fn versions(workspace: &Workspace, model: &str) -> BTreeMap<String, [u64; 3]> {
    serde_json::from_slice(&fs::read(workspace.path(model).join("versions.json")).unwrap()).unwrap()
}

#[test]
fn a_run_whose_nodes_were_all_killed_is_exported_from_their_folders_and_begun_again() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(4);
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &nodes[4]) < 2.0);
    workspace.refuses("export refused --from-folders v0", "a node is running");
    workspace.run("export before --dtype f32 --dir v0");
    drop(nodes);

    let folders = ["founder", "v0", "v1", "v2", "v3"];
    fs::write(workspace.path("v3/store/council-0"), "damaged").unwrap();
    let on_disk = || folders.map(|name| files_under(&workspace.path(name)));
    let untouched = on_disk();
    let outcome = workspace.json(&format!("export last --dtype f32 --from-folders {}", folders.join(" ")));
    assert!(outcome["saved"] == outcome["parts"] && on_disk() == untouched, "{outcome}");
    let last = versions(&workspace, "last");
    assert!(versions(&workspace, "before").iter().all(|(part, before)| last[part] >= *before));
    let loss = bits_per_byte(&workspace, "last");
    assert!(loss < 2.2, "{loss}");

    // Nobody trains, so what the new swarm saves is what it started from.
    let made =
        workspace.json(&format!("init again --from last --data text --address 127.0.0.1:{}", free_port()));
    let founder = workspace.join("second-founder", "--key again --found --host-only");
    founder.until("it asks to be kept running", |status| status["troubles"].to_string().contains("imported"));
    let join =
        |name| workspace.join(name, &format!("{} --port 0 --host-only", made["invite"].as_str().unwrap()));
    let hosts = ["h0", "h1", "h2", "h3"].map(join);
    founder.until("it may leave", |status| {
        !status["troubles"].to_string().contains("imported") && status["node"]["corpus"]["only_here"] == 0
    });
    assert_eq!(founder.json("leave")["handed_over"], true);
    fs::remove_dir_all(workspace.path("again")).unwrap();
    workspace.run("export begun --dtype f32 --dir h0");
    let begun = bits_per_byte(&workspace, "begun");
    assert!((begun - loss).abs() < 0.002, "{begun} against {loss}");

    // A trainer that took the seed's trunk for the owners' would begin at 8 bits.
    let trainer = workspace.join("trainer", &format!("{} --port 0", hosts[0].invite()));
    let first_loss = std::cell::Cell::new(None);
    trainer.until("it has taken a step", |status| {
        first_loss.set(status["node"]["train"]["bits_per_token"].as_f64());
        first_loss.get().is_some()
    });
    assert!(first_loss.get() < Some(loss + 1.0), "{first_loss:?} against {loss}");

    drop((hosts, trainer));
    workspace.refuses("export mixed --from-folders v0 h0", "different runs");
    // A run that spans a full hour has a snapshot too, whose copies would stand in as older saves.
    let has_weights = |path: &&PathBuf| {
        ["copies-", "snapshot-"]
            .iter()
            .any(|kind| path.file_name().unwrap().to_string_lossy().starts_with(kind))
    };
    for path in untouched.iter().flat_map(BTreeMap::keys).filter(has_weights) {
        fs::remove_file(path).unwrap();
    }
    workspace.refuses(&format!("export none --from-folders {}", folders.join(" ")), "0.0, 0.1, ");
    let partial = workspace.json(&format!("export none --partial --from-folders {}", folders.join(" ")));
    assert_eq!(partial["missed"].as_array().unwrap().len(), last.len());
}

#[test]
fn a_run_is_founded_on_the_weights_that_init_imported_or_not_at_all() {
    let workspace = Workspace::new();
    workspace.init("");
    drop(workspace.join("founder", "--key run --found"));
    workspace.run("export model --from-folders founder");
    workspace.refuses("init again --from text", "`hivemesh export` wrote");
    workspace.run(&format!("init again --from model --address 127.0.0.1:{}", free_port()));

    let found = "join --key again --found --dir second --bind 127.0.0.1 --page-port 0";
    let (run_file, part) = (workspace.path("again/run.toml"), workspace.path("again/weights/part-9"));
    let (run_text, checkpoint) = (fs::read_to_string(&run_file).unwrap(), fs::read(&part).unwrap());
    for edited in [run_text.replace("\nimport =", "\n# import ="), run_text.replace("seed = 0", "seed = 1")] {
        fs::write(&run_file, edited).unwrap();
        workspace.refuses(found, "don't match");
    }
    fs::write(&run_file, run_text).unwrap();
    fs::write(&part, &checkpoint[1..]).unwrap();
    workspace.refuses(found, "part-9 is missing or damaged");
    fs::write(&part, checkpoint).unwrap();
    workspace
        .join("second", "--key again --found")
        .until("it holds them", |status| status["node"]["custody"]["imports_held"].as_u64() > Some(9));
}

#[test]
fn a_run_can_start_from_the_first_release_of_exports() {
    let (workspace, old) =
        (Workspace::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../../golden/first-export"));
    fs::create_dir(workspace.path("old")).unwrap();
    for (path, bytes) in files_under(Path::new(old)) {
        fs::write(workspace.path("old").join(path.file_name().unwrap()), bytes).unwrap();
    }
    workspace.run(&format!("init run --from old --address 127.0.0.1:{}", free_port()));
    drop(workspace.join("founder", "--key run --found"));
    workspace.run("export new --from-folders founder");
    assert!(versions(&workspace, "new").values().all(|version| *version == [0, 0, 1]));
    assert!((bits_per_byte(&workspace, "new") - bits_per_byte(&workspace, "old")).abs() < 0.01);
}

#[test]
fn an_export_that_cant_get_the_held_out_text_keeps_the_earlier_ones() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let held_out = workspace.path("model/held-out.txt");
    until("it is exported", || {
        workspace.output("export model --dir v0").status.success() && held_out.exists()
    });
    let text = fs::read(&held_out).unwrap();
    let read = |name| fs::read_to_string(workspace.path(name)).unwrap();
    assert!(read("model/.gitignore").starts_with("held-out.txt\n"));
    assert!(read("model/README.md").contains(" | 100.0% |"));
    drop(nodes);
    for node in ["founder", "v0", "v1"] {
        let files = fs::read_dir(workspace.path(node).join("store")).unwrap().flatten();
        let pieces = files.filter(|file| file.file_name().to_string_lossy().starts_with("text-"));
        pieces.for_each(|piece| fs::remove_file(piece.path()).unwrap());
    }
    workspace.refuses("export model --from-folders founder v0 v1", "held-out.txt can't be had");
    workspace.run("export model --from-folders founder v0 v1 --partial");
    assert_eq!(fs::read(&held_out).unwrap(), text);
}

#[test]
fn an_early_backup_replaces_no_later_export() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text");
    drop(workspace.join("founder", "--key run --found --host-only"));
    for (path, bytes) in files_under(&workspace.path("founder")) {
        let copy = workspace.path("backup").join(path.strip_prefix(workspace.path("founder")).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).and_then(|()| fs::write(copy, bytes)).unwrap();
    }
    let founder = workspace.join("founder", "--key run");
    until("it goes on", || workspace.output("order recover --dir founder").status.success());
    let nodes = ["v0", "v1", "v2"].map(|name| workspace.join(name, &format!("{invite} --port 0")));
    until("something is saved", || {
        workspace.output("export model --dir v0").status.success()
            && !versions(&workspace, "model").is_empty()
    });
    drop(nodes);

    // The backup lacks the held-out text, which would be another reason to refuse.
    fs::remove_file(workspace.path("model/held-out.txt")).unwrap();
    let exported = versions(&workspace, "model");
    workspace.refuses("export model --from-folders backup", "has later saves");
    assert_eq!(versions(&workspace, "model"), exported);
    assert_eq!(workspace.json("export early --from-folders backup")["saved"], 0);

    drop(founder);
    let _restored = workspace.join("backup", "--key run");
    until("it goes on", || workspace.output("order recover --dir backup").status.success());
    workspace.refuses("export model --dir backup", "has later saves");
    assert_eq!(versions(&workspace, "model"), exported);

    let other = Workspace::new();
    other.init("--data text");
    let _founder = other.join("founder", "--key run --found --host-only");
    other.run(&format!("export {} --dir founder", workspace.path("model").display()));
    assert!(versions(&workspace, "model").is_empty());
}
