//! Writing an export, one part at a time and in any order.
//!
//! The files grow in a folder of drafts, so an earlier export stays whole until this one is. A journal there
//! lists the parts that are synced, and a writer that was cut off goes on from it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use hivemesh_durable::write_synced;
use hivemesh_ids::{FoundingId, PartId, Version};
use serde_json::json;

use super::config::{self, CONFIG, TRANSFORMERS_FILES, VERSIONS};
use super::floats::q8_blocks;
use super::gguf::seal;
use super::hashes::{self, Hashes};
use super::nemotron_h::{self, Dialect};
use super::origin::{Origin, Replaced};
use super::safetensors::{FACTORS, INDEX, Storage, is_weights_file, read_span};
use super::tensors::{self, FileLayout, Location, Saved};
use super::{
    FileError, FloatType, GGUF_FILE, Gguf, PartVersions, Vocabulary, derived, locate, names, open_synced,
    swap,
};
use crate::codecs::checkpoint::Checkpoint;
use crate::{ModelSpec, Quantized};

const DRAFTS: &str = "unfinished-export";
const JOURNAL: &str = "journal";
/// It is never removed, or two writers could each hold a file of this name.
const LOCK: &str = ".export-lock";

/// The most that being cut off loses: a few seconds of a home link's downloads.
const UNSYNCED_BYTES_MAX: usize = 32 << 20;

pub struct ExportWriter {
    pub vocabulary: Vocabulary,
    /// That of the run whose saves these are.
    pub founding: Option<FoundingId>,
    /// The last that they have been through, or zero. `None` if they are a snapshot's, and not the last saves.
    pub rollback: Option<u64>,
    dir: PathBuf,
    spec: ModelSpec,
    float_type: FloatType,
    layout: FileLayout,
    files: Vec<File>,
    journal: File,
    lock: File,
    written: BTreeSet<PartId>,
    versions: PartVersions,
    rows_learned: BTreeMap<PartId, f64>,
    /// The saves that have been written since the last sync, and the size of all that has.
    unsynced: (Saves, usize),
}

/// Each part's version, and the rows that it has learned from.
type Saves = BTreeMap<PartId, (Version, f64)>;

/// Whether a [`ExportWriter`] would replace nothing but its own work: the folder is new or empty, or holds an export.
pub fn is_free_for_export(dir: &Path) -> bool {
    config::has_versions(dir) || dir.join(DRAFTS).is_dir() || names(dir).iter().all(|name| name == LOCK)
}

impl ExportWriter {
    /// Goes on with an unfinished export if that had the same `source`, spec and storage, and else begins anew.
    /// Only one writer at a time gets the folder.
    /// The `source` must change whenever parts from before and after don't belong together.
    pub fn open(
        dir: &Path,
        spec: &ModelSpec,
        storage: Storage,
        source: Option<&str>,
    ) -> Result<Self, FileError> {
        let mut layout = FileLayout::default();
        let tensors = match spec.nemotron_h() {
            Some(_) => nemotron_h::tensors(spec, Dialect::Transformers),
            None => tensors::own_tensors(spec),
        };
        layout.add_safetensors(tensors, storage);
        Self::with_layout(dir, spec, storage.float_type, layout, source)
    }

    /// The same for a GGUF file. A model that llama.cpp couldn't run is refused before anything is written.
    pub fn open_gguf(
        dir: &Path,
        spec: &ModelSpec,
        gguf: &Gguf,
        source: Option<&str>,
    ) -> Result<Self, FileError> {
        Self::with_layout(dir, spec, gguf.float_type, gguf.layout(spec)?, source)
    }

    fn with_layout(
        dir: &Path,
        spec: &ModelSpec,
        float_type: FloatType,
        mut layout: FileLayout,
        source: Option<&str>,
    ) -> Result<Self, FileError> {
        if spec.nemotron_h().is_some() {
            let factors = derived::factors(spec).into_iter().map(|tensor| (tensor, FloatType::F32));
            layout.add_safetensors_file(FACTORS.into(), factors);
        }
        let drafts = dir.join(DRAFTS);
        let mut identity = blake3::Hasher::new();
        identity.update(json!([source, spec]).to_string().as_bytes());
        layout.files.iter().for_each(|file| _ = identity.update(&file.header));
        let identity = identity.finalize().to_string();

        let lock = lock(dir)?;
        check_replaceable(dir, spec, &layout)?;
        let resumed = source.and_then(|_| read_journal(&drafts, &identity, &layout));
        let open = || {
            swap::settle(dir)?;
            if resumed.is_none() {
                create_drafts(&drafts, &identity, &layout)?;
            }
            // Every writer puts the headers in, since a power cut may have lost those of the last.
            let draft = |planned: &tensors::FileEntry| {
                let mut file = File::options().read(true).write(true).open(drafts.join(&planned.name))?;
                file.write_all(&planned.header).map(|()| file)
            };
            let files = layout.files.iter().map(draft).collect::<io::Result<_>>()?;
            // The last writer may have been killed before it had synced a line that gives up a save.
            open_synced(&drafts.join(JOURNAL), File::options().append(true)).map(|journal| (files, journal))
        };
        let (files, journal) = open().map_err(|source| FileError::Write { path: dir.into(), source })?;
        let saves = resumed.unwrap_or_default();
        Ok(Self {
            vocabulary: Vocabulary::default(),
            founding: None,
            rollback: None,
            dir: dir.into(),
            spec: spec.clone(),
            float_type,
            layout,
            files,
            journal,
            lock,
            written: saves.keys().copied().collect(),
            versions: saves.iter().map(|(&part, save)| (part, save.0)).collect(),
            rows_learned: saves.iter().map(|(&part, save)| (part, save.1)).collect(),
            unsynced: Default::default(),
        })
    }

    /// The saves that it has so far, including those from before it was cut off.
    pub fn versions(&self) -> &PartVersions {
        &self.versions
    }

    /// The tokens that these weights have learned from in their run, by the experts' own checkpoints.
    pub fn tokens(&self) -> u64 {
        let experts = self.rows_learned.range(..PartId(self.spec.experts()));
        (experts.map(|(_, rows)| rows).sum::<f64>() / self.spec.visits_per_token() as f64).round() as u64
    }

    /// What it would cost to replace the folder's export.
    pub fn replaced(&self) -> Result<Replaced, FileError> {
        let is_replaced =
            |name: &String| if is_gguf(&self.layout) { name == GGUF_FILE } else { is_weights_file(name) };
        if !names(&self.dir).iter().any(is_replaced) {
            return Ok(Replaced::default());
        }
        let origin = Origin::read(&self.dir, is_gguf(&self.layout))?;
        let rollback = origin.as_ref().filter(|origin| origin.is_latest).map(|origin| origin.rollback);
        let noted = origin.and_then(|origin| origin.versions);
        let versions = noted.map_or_else(|| config::read_versions(&self.dir, &self.spec), Ok)?;
        Ok(Replaced { versions, rollback })
    }

    /// Whether the export that it would replace has parts that this model hasn't.
    pub fn replaces_another_model(&self) -> bool {
        let is_readable =
            config::has_versions(&self.dir) && Origin::read(&self.dir, is_gguf(&self.layout)).is_ok();
        is_readable && self.replaced().is_err()
    }

    /// Whether the export that it would replace says that it is another run's.
    pub fn replaces_another_run(&self) -> Result<bool, FileError> {
        let origin = Origin::read(&self.dir, is_gguf(&self.layout))?;
        Ok(origin.zip(self.founding).is_some_and(|(origin, founding)| origin.founding != founding))
    }

    pub fn put(&mut self, part: PartId, version: Version, checkpoint: &[u8]) -> Result<(), FileError> {
        let saved = Checkpoint::decode(&self.spec, part, checkpoint)
            .map_err(|why| FileError::Checkpoint { part: self.spec.part_name(part), why })?;
        self.forget(part)?;
        self.put_weights(part, &saved.weights, saved.bias, Some((version, saved.age.rows)))
    }

    /// Gives up the save that it has of this part, if any. The journal says so before a crash can leave half of it.
    pub fn forget(&mut self, part: PartId) -> Result<(), FileError> {
        self.written.remove(&part);
        self.rows_learned.remove(&part);
        if self.versions.remove(&part).is_none() {
            return Ok(());
        }
        // A line for that save may still be waiting, and would undo this one.
        self.unsynced.0.remove(&part);
        let line = format!("\n{}", json!([part, null]));
        let noted = self.journal.write_all(line.as_bytes()).and_then(|()| self.journal.sync_data());
        noted.map_err(|source| self.unwritable(source))
    }

    pub(super) fn put_weights(
        &mut self,
        part: PartId,
        weights: &Quantized,
        bias: f32,
        save: Option<(Version, f64)>,
    ) -> Result<(), FileError> {
        let (values, mut start) = (LazyCell::new(|| weights.values()), 0);
        for (place, numbers) in self.layout.locations.spans(&self.spec, part) {
            let span = start..start + numbers;
            start = span.end;
            match place.float_type {
                FloatType::Q8 => self.write_bytes(place, &q8_blocks(weights, span))?,
                _ => self.write(place, &values[span])?,
            }
        }
        if self.spec.is_expert(part) {
            self.write(self.layout.locations.saved[&Saved::Biases].0.after(part.0 as usize), &[bias])?;
        }
        self.written.insert(part);
        if let Some(save) = save {
            self.versions.insert(part, save.0);
            self.rows_learned.insert(part, save.1);
            self.unsynced.0.insert(part, save);
        }
        if self.unsynced.1 >= UNSYNCED_BYTES_MAX { self.sync() } else { Ok(()) }
    }

    fn write(&mut self, place: Location, values: &[f32]) -> Result<(), FileError> {
        self.write_bytes(place, &place.float_type.encode(values))
    }

    fn read_back(&self, saved: Saved) -> Result<Vec<f32>, FileError> {
        let (span @ (place, _), mut values) = (self.layout.locations.saved[&saved], Vec::new());
        let bytes = read_span(&self.files[place.file], span).map_err(|source| self.unwritable(source))?;
        place.float_type.decode_into(&bytes, &mut values);
        Ok(values)
    }

    fn write_bytes(&mut self, place: Location, bytes: &[u8]) -> Result<(), FileError> {
        let mut file = &self.files[place.file];
        self.unsynced.1 += bytes.len();
        let written = file.seek(SeekFrom::Start(place.offset)).and_then(|_| file.write_all(bytes));
        written.map_err(|source| self.unwritable(source))
    }

    /// Makes all that has been put safe from a crash.
    pub fn sync(&mut self) -> Result<(), FileError> {
        let (saves, _) = std::mem::take(&mut self.unsynced);
        // Each line begins with its break, so that one which was torn can't spoil the next.
        let lines: String = saves.iter().map(|save| format!("\n{}", json!(save))).collect();
        let synced = self.files.iter().try_for_each(File::sync_data);
        synced
            .and_then(|()| self.journal.write_all(lines.as_bytes()))
            .map_err(|source| self.unwritable(source))
    }

    /// Gives initial weights to every part that was not put, and replaces the folder's earlier export.
    /// The `attachments` are other files to put in with the weights. One that is empty is removed instead.
    /// A GGUF file joins an export in safetensors, if the folder has one, and changes none of its files.
    pub fn finish(mut self, attachments: &[(&str, &[u8])]) -> Result<PartVersions, FileError> {
        for part in (0..self.spec.parts()).map(PartId) {
            if !self.written.contains(&part) {
                self.put_weights(part, &self.spec.initial_weights(part), 0.0, None)?;
            }
        }
        for (derived, (place, len)) in self.layout.locations.derived.clone() {
            self.write(place, &derived.values(&self.spec, len, |saved| self.read_back(saved))?)?;
        }
        if !is_gguf(&self.layout) {
            for (place, len) in nemotron_h::padded_rows(&self.spec, &self.layout.locations) {
                self.write(place, &vec![nemotron_h::NEARLY_ZERO; len])?;
            }
        }
        self.sync()?;
        self.check_has_folder()?;
        check_replaceable(&self.dir, &self.spec, &self.layout)?;
        let hashes = hashes::seal(&self.dir.join(DRAFTS), &mut self.layout);
        let (hashes, is_gguf) = (hashes.map_err(|source| self.unwritable(source))?, is_gguf(&self.layout));
        if is_gguf {
            seal::seal(&self.dir.join(DRAFTS).join(GGUF_FILE)).map_err(|source| self.unwritable(source))?;
        }
        let mut described = if is_gguf { Vec::new() } else { self.files_for_transformers(&hashes) };
        described.push((VERSIONS, config::versions_json(&self.spec, &self.versions).to_string()));
        let mut small_files = attachments.to_vec();
        small_files.extend(described.iter().map(|(name, text)| (*name, text.as_bytes())));
        small_files.retain(|(name, ours)| !config::has_users_settings(&self.dir, name, ours));
        if is_gguf && locate(&self.dir, CONFIG).exists() {
            small_files.clear();
        }
        let origin = |founding| {
            json!(Origin {
                founding,
                rollback: self.rollback.unwrap_or(0),
                is_latest: self.rollback.is_some(),
                versions: is_gguf.then(|| self.versions.clone())
            })
        };
        let origin = self.founding.map(|founding| origin(founding).to_string()).unwrap_or_default();
        small_files.push((Origin::file(is_gguf), origin.as_bytes()));
        let is_weights =
            |name: &str| if is_gguf { name == GGUF_FILE } else { is_weights_file(name) || name == FACTORS };
        self.check_has_folder()?;
        // Windows moves no file that is open.
        drop((self.files, self.journal));
        publish(&self.dir, &self.layout, is_weights, &small_files)
            .map_err(|source| FileError::Write { path: self.dir, source })?;
        Ok(self.versions)
    }

    fn check_has_folder(&self) -> Result<(), FileError> {
        match is_named(&self.lock, &self.dir.join(LOCK)) {
            true => Ok(()),
            false => Err(self.unwritable(io::Error::other("the folder was removed or replaced meanwhile"))),
        }
    }

    fn files_for_transformers(&self, hashes: &Hashes) -> Vec<(&'static str, String)> {
        let mut files = vec![
            (INDEX, self.layout.index_json(hashes).to_string()),
            (
                config::GENERATION_CONFIG,
                config::generation_config_json(&self.spec, self.vocabulary).to_string(),
            ),
            (CONFIG, format!("{:#}", config::config_json(&self.spec, self.float_type, self.vocabulary))),
        ];
        let needs_code = self.spec.architecture.is_hivemesh();
        files
            .extend(TRANSFORMERS_FILES.map(|(name, code)| (name, if needs_code { code } else { "" }.into())));
        files
    }

    fn unwritable(&self, source: io::Error) -> FileError {
        FileError::Write { path: self.dir.clone(), source }
    }
}

fn is_gguf(layout: &FileLayout) -> bool {
    layout.files[0].name == GGUF_FILE
}

fn check_replaceable(dir: &Path, spec: &ModelSpec, layout: &FileLayout) -> Result<(), FileError> {
    if is_gguf(layout) {
        return seal::check_unchanged(dir);
    }
    super::check_has_no_adapter(dir)?;
    hashes::check_unchanged(dir)?;
    nemotron_h::replacing::check_settings_fit(dir, spec)
}

/// The parts that an earlier writer of the same export has synced.
fn read_journal(drafts: &Path, identity: &str, layout: &FileLayout) -> Option<Saves> {
    let is_whole = |file: &tensors::FileEntry| {
        let length = file.header.len() as u64 + file.data_bytes;
        fs::metadata(drafts.join(&file.name)).is_ok_and(|found| found.len() == length)
    };
    let journal = fs::read_to_string(drafts.join(JOURNAL)).ok()?;
    let mut lines = journal.lines();
    (lines.next() == Some(identity) && layout.files.iter().all(is_whole)).then(|| {
        let latest: BTreeMap<PartId, Option<_>> =
            lines.filter_map(|line| serde_json::from_str(line).ok()).collect();
        latest.into_iter().filter_map(|(part, save)| Some((part, save?))).collect()
    })
}

fn create_drafts(drafts: &Path, identity: &str, layout: &FileLayout) -> io::Result<()> {
    if drafts.exists() {
        fs::remove_dir_all(drafts)?;
    }
    fs::create_dir_all(drafts)?;
    for planned in &layout.files {
        let length = planned.header.len() as u64 + planned.data_bytes;
        File::create(drafts.join(&planned.name))?.set_len(length)?;
    }
    write_synced(&drafts.join(JOURNAL), identity.as_bytes())
}

fn lock(dir: &Path) -> Result<File, FileError> {
    let unwritable = |source| FileError::Write { path: dir.into(), source };
    fs::create_dir_all(dir).map_err(unwritable)?;
    let file = File::options().create(true).append(true).open(dir.join(LOCK)).map_err(unwritable)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(FileError::InUse { path: dir.into() }),
        Err(TryLockError::Error(source)) => Err(unwritable(source)),
    }
}

/// Whether `path` is still this file, which is locked. If not, the drafts there may be another writer's.
fn is_named(file: &File, path: &Path) -> bool {
    let identity = |found: io::Result<fs::Metadata>| {
        #[cfg(unix)]
        return found.ok().map(|found| std::os::unix::fs::MetadataExt::ino(&found));
        #[cfg(not(unix))]
        return found.and_then(|found| found.modified()).ok();
    };
    identity(file.metadata()) == identity(fs::metadata(path))
}

fn publish(
    dir: &Path,
    layout: &FileLayout,
    is_weights: impl Fn(&str) -> bool,
    small_files: &[(&str, &[u8])],
) -> io::Result<()> {
    let drafts = dir.join(DRAFTS);
    let present = || small_files.iter().filter(|(_, bytes)| !bytes.is_empty());
    present().try_for_each(|(name, bytes)| write_synced(&drafts.join(name), bytes))?;
    let mut old = names(dir);
    old.retain(|name| is_weights(name) || small_files.iter().any(|(small, _)| small == name));
    let weights = layout.files.iter().map(|file| file.name.clone()).filter(|name| is_weights(name));
    let new: Vec<_> = weights.chain(present().map(|&(name, _)| name.into())).collect();
    swap::replace(dir, &drafts, &old, &new)?;
    fs::remove_dir_all(drafts)
}

#[cfg(test)]
mod tests {
    use super::super::SYNCED;
    use super::*;

    impl ExportWriter {
        fn behind_the_folder(&self) -> Result<Vec<PartId>, FileError> {
            Ok(self.replaced()?.ahead_of(&self.versions, self.rollback.unwrap_or(0)))
        }
    }

    #[test]
    fn a_gguf_beside_safetensors_is_judged_by_its_own_saves() {
        let out = tempfile::tempdir().unwrap();
        let spec = std::sync::Arc::new(ModelSpec::tiny_nemotron_h());
        let tokenizer = super::super::byte_tokenizer_json(3);
        let (tokenizer, float_type) = (tokenizer.as_bytes(), FloatType::Q8);
        let gguf = Gguf {
            name: "",
            licence: None,
            tokenizer,
            held_out: &[],
            end_of_text: Some(3),
            chat_template: None,
            end_of_turn: None,
            float_type,
        };
        let at_step = |writer: Result<ExportWriter, _>, step| {
            let mut writer = writer.unwrap();
            let checkpoint = crate::TrainablePart::initial(&spec, PartId(0)).checkpoint();
            writer.put(PartId(0), Version { generation: 0, epoch: 1, step }, &checkpoint).unwrap();
            writer.founding = Some(FoundingId(7.try_into().unwrap()));
            writer
        };
        let as_gguf = |step| at_step(ExportWriter::open_gguf(out.path(), &spec, &gguf, None), step);
        let as_tensors = |step| at_step(ExportWriter::open(out.path(), &spec, Storage::COMPACT, None), step);
        as_tensors(10).finish(&[]).and_then(|_| as_gguf(30).finish(&[])).unwrap();
        assert_eq!(as_gguf(20).behind_the_folder().unwrap(), [PartId(0)]);
        assert_eq!(as_tensors(20).behind_the_folder().unwrap(), []);
        as_tensors(50).finish(&[]).unwrap();
        assert_eq!(as_gguf(40).behind_the_folder().unwrap(), []);
    }

    #[test]
    fn fewer_steps_in_a_later_epoch_replace_an_export_only_after_a_later_rollback() {
        let (out, spec) =
            (tempfile::tempdir().unwrap(), std::sync::Arc::new(ModelSpec::tiny().with_layers(1)));
        let writer = |epoch, step, rollback| {
            let mut writer = ExportWriter::open(out.path(), &spec, Storage::COMPACT, None).unwrap();
            let checkpoint = crate::TrainablePart::initial(&spec, PartId(0)).checkpoint();
            writer.put(PartId(0), Version { generation: 0, epoch, step }, &checkpoint).unwrap();
            (writer.founding, writer.rollback) = (Some(FoundingId(7.try_into().unwrap())), Some(rollback));
            writer
        };
        writer(1, 50, 3).finish(&[]).unwrap();
        assert_eq!(writer(9, 20, 3).behind_the_folder().unwrap(), [PartId(0)]);
        assert_eq!(writer(9, 20, 4).behind_the_folder().unwrap(), []);
        assert_eq!(writer(9, 50, 3).behind_the_folder().unwrap(), []);
    }

    #[test]
    fn a_restored_swarm_that_was_once_rolled_back_replaces_no_snapshots_export() {
        let out = tempfile::tempdir().unwrap();
        let spec = std::sync::Arc::new(ModelSpec::tiny().with_layers(1));
        let writer = |epoch, step| {
            let mut writer = ExportWriter::open(out.path(), &spec, Storage::COMPACT, None).unwrap();
            let checkpoint = crate::TrainablePart::initial(&spec, PartId(0)).checkpoint();
            writer.put(PartId(0), Version { generation: 0, epoch, step }, &checkpoint).unwrap();
            writer.founding = Some(FoundingId(7.try_into().unwrap()));
            writer
        };
        writer(2, 50).finish(&[]).unwrap();
        let mut restored = writer(9, 20);
        restored.rollback = Some(3);
        assert_eq!(restored.behind_the_folder().unwrap(), [PartId(0)], "it would be replaced");
    }

    #[test]
    fn only_a_later_rollback_excuses_a_part_that_has_no_save() {
        let saves = PartVersions::from([(PartId(0), Version { generation: 0, epoch: 1, step: 50 })]);
        let lost =
            |rollback| Replaced { versions: saves.clone(), rollback }.ahead_of(&PartVersions::new(), 3);
        assert_eq!([Some(2), Some(3), None].map(|rollback| lost(rollback).len()), [0, 1, 1]);
    }

    #[test]
    fn an_export_with_an_adapter_is_neither_replaced_nor_read_without_it() {
        let (out, spec) = (tempfile::tempdir().unwrap(), ModelSpec::tiny().with_layers(1));
        let export = || ExportWriter::open(out.path(), &spec, Storage::COMPACT, None)?.finish(&[]);
        export().unwrap();
        fs::write(out.path().join("adapter_config.json"), "{}").unwrap();
        assert!(matches!(export(), Err(FileError::Adapter { .. })));
        assert!(matches!(super::super::Export::open(out.path()), Err(FileError::Adapter { .. })));
    }

    #[test]
    fn an_export_whose_file_was_cut_off_is_replaced() {
        let (out, spec) = (tempfile::tempdir().unwrap(), ModelSpec::tiny().with_layers(1));
        let export = || ExportWriter::open(out.path(), &spec, Storage::COMPACT, None)?.finish(&[]);
        export().unwrap();
        let path = out.path().join("model.safetensors");
        let whole = fs::read(&path).unwrap();
        for damaged in [&whole[..whole.len() / 2], &[], &vec![0; whole.len()]] {
            fs::write(&path, damaged).unwrap();
            export().unwrap();
            assert!(fs::read(&path).unwrap() == whole);
        }
    }

    #[test]
    fn a_writer_syncs_the_journal_that_it_goes_on_from_before_it_can_put_a_part() {
        let (out, spec) = (tempfile::tempdir().unwrap(), ModelSpec::tiny().with_layers(1));
        let open = || ExportWriter::open(out.path(), &spec, Storage::COMPACT, Some("swarm")).unwrap();
        drop(open());
        SYNCED.take();
        let _writer = open();
        assert_eq!(SYNCED.take(), [out.path().join(DRAFTS).join(JOURNAL)]);
    }
}
