//! A local directory as a dataset.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use gerdt_types::Genesis;
use gerdt_vm::Hash;
use gerdt_vm::dataset::{
    CHUNK_BYTES, Chunk, ChunkSource, ChunkTree, Dataset, FileEntry, FileProperties, MAX_FILE_COUNT,
    Manifest, ManifestError, TextDetector, compute_chunk_root,
};
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};
use sha2::{Digest, Sha256};
use walkdir::WalkDir;

use crate::keys::KeyDetector;
use crate::{DigestError, LISTING_NAME, MAX_LISTING_BYTES, Sha256Digest, parse_listing};

/// Why a directory is not a usable dataset.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("cannot read {path:?}: {reason}")]
    Read { path: PathBuf, reason: io::Error },
    #[error("cannot list the dataset: {0}")]
    Walk(String),
    #[error("{0:?} is not a regular file or directory with a UTF-8 name")]
    UnsupportedFile(PathBuf),
    #[error("{0:?} is not a directory with files")]
    Empty(PathBuf),
    #[error("{0:?} has changed since it was hashed")]
    Changed(PathBuf),
    #[error("{path:?}: {reason}")]
    Digest { path: PathBuf, reason: DigestError },
    #[error("{listing:?} lists {name:?}, which is absent; add the file, or delete its line")]
    AbsentFile { listing: PathBuf, name: String },
    #[error(
        "a production chain needs the provider's digest of each file, but no {LISTING_NAME} in the \
         dataset lists {count} of them, such as {path:?}; add one, or waive the check with \
         --no-data-digest (Python: no_data_digest)"
    )]
    UnlistedFiles { count: usize, path: String },
    #[error(
        "{0:?} holds a secret key, and a dataset is public for good; move it out of the directory"
    )]
    SecretKey(PathBuf),
    #[error(
        "{link:?} is a symbolic link to {target:?}, which the dataset has too, and a job would find both \
         as files of their own; remove the link, or replace it by a copy if the model should read it"
    )]
    InternalLink { link: PathBuf, target: PathBuf },
    #[error("the dataset's {LISTING_NAME} files have more than {MAX_LISTING_BYTES} bytes")]
    ListingsTooLarge,
    #[error(transparent)]
    Manifest(#[from] ManifestError),
}

/// A directory whose files have been hashed, and compared with each `SHA256SUMS` in it.
pub struct Directory {
    path: PathBuf,
    manifest: Manifest,
    manifest_bytes: Vec<u8>,
    tree: ChunkTree,
    unlisted_paths: Vec<String>,
    key_paths: Vec<PathBuf>,
    /// A symbolic link, and its target that the dataset has too.
    internal_link: Option<(PathBuf, PathBuf)>,
}

/// What one read of a file has found.
struct FileContents {
    chunk_roots: Vec<Hash>,
    is_text: bool,
    has_key: bool,
}

type Files = BTreeMap<String, FileProperties>;

impl Directory {
    /// Reads every file under `path`, following symbolic links.
    pub fn scan(path: &Path) -> Result<Self, DirectoryError> {
        Self::scan_with_progress(path, |_, _| {})
    }

    /// Like [`Self::scan`]. `on_progress` receives the bytes read so far, and their total.
    pub fn scan_with_progress(
        path: &Path,
        on_progress: impl Fn(u64, u64) + Sync,
    ) -> Result<Self, DirectoryError> {
        let (mut files, link_paths) = list_files(path)?;
        let internal_link = find_internal_link(path, link_paths)?;
        // A directory beyond the limits is refused before it is read.
        let read_listing = |entry: &FileEntry| {
            let (path, mut bytes) = (path.join(&entry.path), Vec::new());
            let read_file = |file: File| file.take(MAX_LISTING_BYTES).read_to_end(&mut bytes);
            File::open(&path).and_then(read_file).map_err(create_read_error(&path))?;
            Ok(bytes)
        };
        let digests = collect_digests(&Manifest::new(files.clone())?, read_listing)?;
        let total_bytes = files.values().map(|file| file.size_bytes).sum();
        let read_bytes = AtomicU64::new(0);
        let count_bytes = |count| {
            on_progress(read_bytes.fetch_add(count, Ordering::Relaxed) + count, total_bytes)
        };
        let contents = (files.par_iter().filter(|file| !file.0.ends_with('/')))
            .map(|(name, file)| {
                hash_file(&path.join(name), file.size_bytes, digests.get(name), count_bytes)
            })
            .collect::<Result<Vec<_>, _>>()?;
        let regular_files = files.iter_mut().filter(|file| !file.0.ends_with('/'));
        let (mut unlisted_paths, mut key_paths) = (Vec::new(), Vec::new());
        for ((name, file), content) in regular_files.zip(&contents) {
            file.is_text = content.is_text;
            key_paths.extend(content.has_key.then(|| path.join(name)));
            if !digests.contains_key(name) && get_listing_prefix(name).is_none() {
                unlisted_paths.push(name.clone());
            }
        }
        let manifest = Manifest::new(files)?;
        let manifest_bytes = manifest.encode();
        let roots = manifest_bytes.chunks(CHUNK_BYTES as usize).map(compute_chunk_root);
        let roots = roots.chain(contents.into_iter().flat_map(|content| content.chunk_roots));
        let tree = ChunkTree::new(roots.collect()).expect("a manifest fits its chunks");
        Ok(Self {
            path: path.into(),
            manifest,
            manifest_bytes,
            tree,
            unlisted_paths,
            key_paths,
            internal_link,
        })
    }

    /// Trusts nothing under `path`: each chunk is compared with `tree` when it is read.
    pub(crate) fn from_manifest(path: PathBuf, manifest: Manifest, tree: ChunkTree) -> Self {
        Self {
            path,
            manifest_bytes: manifest.encode(),
            manifest,
            tree,
            unlisted_paths: Vec::new(),
            key_paths: Vec::new(),
            internal_link: None,
        }
    }

    /// Checks that the files may go to the chain of `genesis`, which is absent for a local run. None may
    /// hold a key or be a link to another, and each needs a digest unless it is a test network or the
    /// owner `waives_digests`.
    pub fn validate_publication(
        &self,
        waives_digests: bool,
        genesis: Option<&Genesis>,
    ) -> Result<(), DirectoryError> {
        if let Some(path) = genesis.and(self.key_paths.first()) {
            return Err(DirectoryError::SecretKey(path.clone()));
        }
        if let Some((link, target)) = self.internal_link.clone() {
            return Err(DirectoryError::InternalLink { link, target });
        }
        let is_needed = !waives_digests && genesis.is_some_and(|genesis| !genesis.is_test_network);
        let Some(path) = self.unlisted_paths.first().filter(|_| is_needed) else { return Ok(()) };
        Err(DirectoryError::UnlistedFiles { count: self.unlisted_paths.len(), path: path.clone() })
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns a dataset that reads the files again on demand. A changed file is then an error.
    pub fn into_dataset(self) -> Dataset {
        Dataset::new(self.tree.clone(), Box::new(self))
    }
}

impl ChunkSource for Directory {
    fn read_chunk(&self, index: u32, root: &Hash) -> Result<Chunk, String> {
        let offset = u64::from(index) * CHUNK_BYTES;
        let entries = self.manifest.get_entries();
        // An empty file has the offset of the next one, and precedes it.
        let Some(entry) = entries[..entries.partition_point(|entry| entry.offset <= offset)].last()
        else {
            let bytes = self.manifest_bytes.chunks(CHUNK_BYTES as usize).nth(index as usize);
            return Ok(Chunk::new(bytes.unwrap_or_default().into()).expect("it fits a chunk"));
        };
        let (path, start) = (self.path.join(&entry.path), offset - entry.offset);
        let size_bytes = entry.properties.size_bytes.saturating_sub(start).min(CHUNK_BYTES);
        let mut bytes = vec![0; size_bytes as usize];
        (File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, start)))
            .map_err(|reason| create_read_error(&path)(reason).to_string())?;
        let chunk = Chunk::new(bytes).filter(|chunk| chunk.get_root() == *root);
        chunk.ok_or_else(|| DirectoryError::Changed(path).to_string())
    }
}

fn create_read_error(path: &Path) -> impl Fn(io::Error) -> DirectoryError {
    move |reason| DirectoryError::Read { path: path.into(), reason }
}

/// Returns the sizes of the files under `root` with its empty directories, and its symbolic links.
fn list_files(root: &Path) -> Result<(Files, Vec<PathBuf>), DirectoryError> {
    let (mut files, mut link_paths) = (Files::new(), Vec::new());
    for entry in WalkDir::new(root).min_depth(1).follow_links(true) {
        let (metadata, entry) = (entry.and_then(|entry| Ok((entry.metadata()?, entry))))
            .map_err(|error| DirectoryError::Walk(error.to_string()))?;
        let name = entry.path().strip_prefix(root).ok().and_then(Path::to_str);
        let name = (name.filter(|_| metadata.is_file() || metadata.is_dir()))
            .ok_or_else(|| DirectoryError::UnsupportedFile(entry.path().into()))?;
        link_paths.extend(entry.path_is_symlink().then(|| entry.path().into()));
        files.remove(&name[..name.rfind('/').map_or(0, |index| index + 1)]);
        match metadata.is_dir() {
            true => files.insert(format!("{name}/"), FileProperties::default()),
            false => files
                .insert(name.into(), FileProperties { size_bytes: metadata.len(), is_text: false }),
        };
        if files.len() > MAX_FILE_COUNT {
            Err(ManifestError::TooManyFiles)?;
        }
    }
    if files.is_empty() { Err(DirectoryError::Empty(root.into())) } else { Ok((files, link_paths)) }
}

/// Returns one of `link_paths` and a target of it that is below `root` or below the target of another.
/// A manifest has no links, so a model that skips them would read that target twice.
fn find_internal_link(
    root: &Path,
    link_paths: Vec<PathBuf>,
) -> Result<Option<(PathBuf, PathBuf)>, DirectoryError> {
    let resolve_path = |path: &Path| path.canonicalize().map_err(create_read_error(path));
    let trees = link_paths.iter().map(PathBuf::as_path).chain([root]).map(resolve_path);
    let trees = trees.collect::<Result<BTreeSet<_>, _>>()?;
    for link in link_paths {
        // A target may itself be a link that leaves the dataset, so each one of the chain counts.
        let mut target = link.clone();
        while let Ok(text) = target.read_link() {
            let path = target.with_file_name(text);
            target = match path.parent().zip(path.file_name()) {
                Some((parent, name)) => resolve_path(parent)?.join(name),
                None => resolve_path(&path)?,
            };
            if target.ancestors().skip(1).any(|tree| trees.contains(tree)) {
                return Ok(Some((link, target)));
            }
        }
    }
    Ok(None)
}

/// Returns the directory, with its final slash, whose files the listing at `path` names.
pub(crate) fn get_listing_prefix(path: &str) -> Option<&str> {
    path.strip_suffix(LISTING_NAME).filter(|prefix| prefix.is_empty() || prefix.ends_with('/'))
}

/// Returns the digests, by path, in all listings of `manifest`.
pub(crate) fn collect_digests(
    manifest: &Manifest,
    read_listing: impl Fn(&FileEntry) -> Result<Vec<u8>, DirectoryError>,
) -> Result<BTreeMap<String, Sha256Digest>, DirectoryError> {
    let (mut digests, mut total_bytes) = (BTreeMap::new(), 0);
    for entry in manifest.get_entries() {
        let Some(prefix) = get_listing_prefix(&entry.path) else { continue };
        total_bytes += entry.properties.size_bytes;
        if total_bytes > MAX_LISTING_BYTES {
            return Err(DirectoryError::ListingsTooLarge);
        }
        let (path, bytes) = (PathBuf::from(&entry.path), read_listing(entry)?);
        let create_error = |reason| DirectoryError::Digest { path: path.clone(), reason };
        for line in parse_listing(&String::from_utf8_lossy(&bytes)) {
            let (line_number, name, digest) = line.map_err(create_error)?;
            let file_path = format!("{prefix}{name}");
            // `sha256sum * > SHA256SUMS` lists the listing itself while it is incomplete.
            if name == LISTING_NAME {
                continue;
            } else if manifest.find_entry(&file_path).is_none() {
                return Err(DirectoryError::AbsentFile { listing: path, name });
            } else if *digests.entry(file_path).or_insert(digest) != digest {
                return Err(create_error(DigestError::Conflict(line_number)));
            }
        }
    }
    Ok(digests)
}

/// One read serves the roots and the digest, so the bytes that are checked are those that are committed.
fn hash_file(
    path: &Path,
    size_bytes: u64,
    expected: Option<&Sha256Digest>,
    count_bytes: impl Fn(u64),
) -> Result<FileContents, DirectoryError> {
    let mut file = File::open(path).map_err(create_read_error(path))?.take(size_bytes + 1);
    let (mut detector, mut hasher) = (TextDetector::default(), expected.map(|_| Sha256::new()));
    let (mut roots, mut chunk) = (Vec::new(), Vec::with_capacity(CHUNK_BYTES.min(size_bytes) as _));
    let mut key_detector = KeyDetector::default();
    while (&mut file).take(CHUNK_BYTES).read_to_end(&mut chunk).map_err(create_read_error(path))?
        > 0
    {
        roots.push(compute_chunk_root(&chunk));
        key_detector.append_bytes(&chunk);
        detector.append_bytes(&chunk);
        hasher.iter_mut().for_each(|hasher| hasher.update(&chunk));
        count_bytes(chunk.len() as u64);
        chunk.clear();
    }
    if file.limit() != 1 {
        return Err(DirectoryError::Changed(path.into()));
    }
    match expected.zip(hasher.map(|hasher| Sha256Digest(hasher.finalize().into()))) {
        Some((&expected, actual)) if actual != expected => {
            let reason = DigestError::Mismatch { expected, actual, length_bytes: size_bytes as _ };
            Err(DirectoryError::Digest { path: path.into(), reason })
        }
        _ => Ok(FileContents {
            chunk_roots: roots,
            is_text: detector.is_whole_text(),
            has_key: key_detector.has_key,
        }),
    }
}
