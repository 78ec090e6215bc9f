//! The events of one owner in a file of JSON lines, which several processes share.

use super::event::{Event, EventKind};
use gerdt_client::files::{FileError, get_parent_directory};
use gerdt_types::{AccountId, ChainId, Hash, Height, hash_value};
use parking_lot::Mutex;
use std::{
    collections::HashSet,
    fs::{self, File, TryLockError},
    io::{self, BufRead, BufReader, Seek, SeekFrom, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

/// The most events that one read returns.
const MAX_READ_COUNT: usize = 1000;
/// How often a reader looks for the events of other processes.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A process holds the lock for one read or sync, unless it is paused.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct EventLog {
    path: PathBuf,
    source: String,
    state: Arc<Mutex<LogState>>,
}

/// Releases up to 0.6.0 write no suffix, and recognize an event by the id without it.
#[derive(serde::Serialize, serde::Deserialize)]
struct LogLine {
    #[serde(flatten)]
    event: Event,
    #[serde(default)]
    id_suffix: String,
}

/// The lines that this process has read.
#[derive(Default)]
struct LogState {
    inode: u64,
    /// While it is open, the file system cannot give `inode` to a log that replaces it.
    open_file: Option<File>,
    length_bytes: u64,
    events: Vec<Event>,
    /// Without their suffixes.
    ids: HashSet<String>,
    /// Commits to the ids so far, in order.
    digest: Option<Hash>,
    /// Whether the latest event about the quorum is its loss, and its height.
    quorum: (bool, Height),
}

/// A receiver may get the events of several chains and owners, and compares only their ids.
fn format_id_suffix(source: &str) -> String {
    format!("-{:.16}", hash_value("event source", &source).to_string())
}

fn acquire_lock(file: &File) -> io::Result<()> {
    let start = Instant::now();
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if start.elapsed() < LOCK_TIMEOUT => {
                std::thread::sleep(LOCK_RETRY_INTERVAL);
            }
            Err(TryLockError::WouldBlock) => {
                let reason = "another process holds its lock; resume or end that process";
                return Err(io::Error::new(io::ErrorKind::TimedOut, reason));
            }
            result => return Ok(result?),
        }
    }
}

impl LogState {
    fn add_event(&mut self, LogLine { mut event, id_suffix }: LogLine) {
        self.ids.insert(event.id.clone());
        event.id += &id_suffix;
        let digest = *self.digest.insert(hash_value("event cursor", &(self.digest, &event.id)));
        event.cursor = format!("{}-{:.12}", self.events.len() + 1, digest.to_string());
        match &event.kind {
            EventKind::QuorumLost(row) => self.quorum = (true, row.height),
            EventKind::QuorumRestored(row) => self.quorum = (false, row.height),
            _ => {}
        }
        self.events.push(event);
    }

    /// Returns whether `event` is neither logged nor overtaken by another process's observation.
    fn is_new(&self, event: &Event) -> bool {
        let (is_lost, height) = self.quorum;
        !self.ids.contains(&event.id)
            && match &event.kind {
                EventKind::QuorumLost(row) => !is_lost && row.height >= height,
                EventKind::QuorumRestored(row) => is_lost && row.height > height,
                _ => true,
            }
    }

    /// Returns the number of events up to `cursor`. That is 0 for a cursor of a lost log, because
    /// this one may have the same events in another order.
    fn find_position(&self, cursor: &str) -> usize {
        let count = cursor.split('-').next().and_then(|count| count.parse::<usize>().ok());
        let event = count.and_then(|count| self.events.get(count.checked_sub(1)?));
        count.filter(|_| event.is_some_and(|event| event.cursor == cursor)).unwrap_or_default()
    }

    /// Reads the new lines of the locked `file`, and removes one that a crash has left incomplete.
    fn read_lines(&mut self, file: &File, source: &str) -> io::Result<()> {
        let metadata = file.metadata()?;
        if metadata.ino() != self.inode || metadata.len() < self.length_bytes {
            *self = Self { inode: metadata.ino(), ..Self::default() };
        }
        let (mut reader, mut line) = (BufReader::new(file), Vec::new());
        reader.seek(SeekFrom::Start(self.length_bytes))?;
        while reader.read_until(b'\n', &mut line)? > 0 {
            // A file of another kind keeps its only line.
            let is_event_prefix = line.iter().zip(br#"{"specversion""#).all(|(a, b)| a == b);
            if !line.ends_with(b"\n") && (self.length_bytes > 0 || is_event_prefix) {
                return file.set_len(self.length_bytes);
            }
            let event = serde_json::from_slice::<LogLine>(&line).ok();
            let event = event.filter(|row| row.event.source == source).ok_or_else(|| {
                io::Error::other(format!(
                    "line {} is no event of this chain and owner; move the file away, and the \
                     events of batches are read from the ledger again",
                    self.events.len() + 1
                ))
            })?;
            self.add_event(event);
            self.length_bytes += line.len() as u64;
            line.clear();
        }
        Ok(())
    }
}

impl EventLog {
    /// `path` defaults to a name in `directory` that is unique to the chain and the owner.
    pub fn new(
        path: Option<PathBuf>,
        directory: &Path,
        chain_id: ChainId,
        owner: AccountId,
    ) -> Self {
        let name = format!("events-{:.8}-{owner:.8}.jsonl", chain_id.to_string());
        let path = path.unwrap_or_else(|| directory.join(name));
        Self { path, source: format!("urn:gerdt:{chain_id}:{owner}"), state: Arc::default() }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Calls `use_log` under the file's lock, with every line read.
    async fn lock_file<T: Send + 'static>(
        &self,
        use_log: impl FnOnce(&Self, &LogState, &File) -> io::Result<T> + Send + 'static,
    ) -> Result<T, FileError> {
        let log = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let file = File::options().read(true).append(true).create(true).open(&log.path)?;
            acquire_lock(&file)?;
            let mut state = log.state.lock();
            let result =
                state.read_lines(&file, &log.source).and_then(|()| use_log(&log, &state, &file));
            file.unlock()?;
            state.open_file = Some(file);
            result
        });
        let result = task.await.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| FileError::new(&self.path, error))
    }

    /// Calls `read_state` with every line read. It takes the file's lock only if the file has changed,
    /// so that an idle process can be paused without stopping the others.
    async fn read_state<T: Send + 'static>(
        &self,
        read_state: impl FnOnce(&LogState) -> T + Send + 'static,
    ) -> Result<T, FileError> {
        let log = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let version = fs::metadata(&log.path).map(|row| (row.ino(), row.len()));
            let state = log.state.lock();
            match version.is_ok_and(|version| version == (state.inode, state.length_bytes)) {
                true => Ok(read_state(&state)),
                false => Err(read_state),
            }
        });
        match task.await.map_err(|error| FileError::new(&self.path, error))? {
            Ok(output) => Ok(output),
            Err(read_state) => self.lock_file(move |_, state, _| Ok(read_state(state))).await,
        }
    }

    /// Returns the height of the latest event about the quorum.
    pub(super) async fn read_quorum_height(&self) -> Result<Height, FileError> {
        self.read_state(|state| state.quorum.1).await
    }

    /// Saves those of `events` that are new, in order.
    pub(super) async fn append_events(&self, events: Vec<Event>) -> Result<(), FileError> {
        self.append_lines(events, format_id_suffix(&self.source)).await
    }

    /// Like [`Self::append_events`], with the ids under which release 0.6.0 may have delivered them.
    pub(super) async fn append_released_events(&self, events: Vec<Event>) -> Result<(), FileError> {
        self.append_lines(events, String::new()).await
    }

    async fn append_lines(
        &self,
        mut events: Vec<Event>,
        id_suffix: String,
    ) -> Result<(), FileError> {
        let select_new = move |state: &LogState| {
            events.retain(|event| state.is_new(event));
            events
        };
        let events = self.read_state(select_new).await?;
        if events.is_empty() {
            return Ok(());
        }
        self.lock_file(move |log, state, mut file| {
            let mut lines = Vec::new();
            for mut event in events.into_iter().filter(|event| state.is_new(event)) {
                event.source.clone_from(&log.source);
                let id_suffix = id_suffix.clone();
                serde_json::to_writer(&mut lines, &LogLine { event, id_suffix })?;
                lines.push(b'\n');
            }
            if lines.is_empty() {
                return Ok(());
            }
            file.write_all(&lines)?;
            file.sync_data()?;
            File::open(get_parent_directory(&log.path))?.sync_all()
        })
        .await
    }

    /// Returns the `items` whose event, of which each has the id, is not logged.
    pub(super) async fn select_unlogged<T: Send + 'static>(
        &self,
        mut items: Vec<(String, T)>,
    ) -> Result<Vec<(String, T)>, FileError> {
        self.read_state(move |state| {
            items.retain(|(id, _)| !state.ids.contains(id));
            items
        })
        .await
    }

    /// Returns the next events after `cursor`. Without a cursor of this log they are its first ones.
    pub async fn read_events(&self, cursor: Option<String>) -> Result<Vec<Event>, FileError> {
        self.read_state(move |state| {
            let position = cursor.map_or(0, |cursor| state.find_position(&cursor));
            state.events[position..].iter().take(MAX_READ_COUNT).cloned().collect()
        })
        .await
    }

    /// Like [`Self::read_events`], but it waits for at least one.
    pub async fn wait_for_events(&self, cursor: Option<String>) -> Result<Vec<Event>, FileError> {
        loop {
            let events = self.read_events(cursor.clone()).await?;
            if !events.is_empty() {
                return Ok(events);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::events::event::{FraudData, QuorumData};
    use gerdt_types::{Amount, PublicKey};

    fn open_log(directory: &Path) -> EventLog {
        EventLog::new(None, directory, Hash([1; 32]), PublicKey([2; 32]))
    }

    fn create_events(indexes: &[u32]) -> Vec<Event> {
        let create_event = |&index: &u32| {
            let (batch_id, job_id, beneficiary) = ("night".into(), "é\n".into(), "b".into());
            let row =
                FraudData { number: 0, batch_id, index, job_id, beneficiary, limit: Amount(5) };
            Event::new(index.to_string(), 1.0, EventKind::FraudProven(row))
        };
        indexes.iter().map(create_event).collect()
    }

    async fn list_ids(log: &EventLog, cursor: Option<&str>) -> String {
        let events = log.read_events(cursor.map(str::to_owned)).await.unwrap();
        Vec::from_iter(events.into_iter().map(|event| event.id))
            .join(" ")
            .replace(&format_id_suffix(&log.source), "")
    }

    #[tokio::test]
    async fn ids_differ_between_chains_and_those_of_an_earlier_release_stay() {
        let directory = tempfile::tempdir().unwrap();
        let log = open_log(directory.path());
        let other_log = EventLog::new(None, directory.path(), Hash([3; 32]), PublicKey([2; 32]));
        let mut old_event = create_events(&[0]).remove(0);
        old_event.source.clone_from(&log.source);
        fs::write(&log.path, serde_json::to_string(&old_event).unwrap() + "\n").unwrap();
        let mut ids = Vec::new();
        for log in [log, other_log] {
            log.append_events(create_events(&[0, 1])).await.unwrap();
            assert!(fs::read_to_string(&log.path).unwrap().contains(r#""id":"1","#));
            ids.extend(log.read_events(None).await.unwrap().into_iter().map(|event| event.id));
        }
        assert!(
            ids[0] == "0" && ids.len() == 4 && HashSet::<_>::from_iter(&ids).len() == 4,
            "{ids:?}"
        );
    }

    #[tokio::test]
    async fn a_held_lock_stops_no_read_of_an_unchanged_log_and_is_named_by_a_write() {
        let directory = tempfile::tempdir().unwrap();
        let log = open_log(directory.path());
        log.append_events(create_events(&[0])).await.unwrap();
        log.read_events(None).await.unwrap();
        let file = File::open(&log.path).unwrap();
        file.lock().unwrap();
        log.append_events(create_events(&[0])).await.unwrap();
        assert_eq!(list_ids(&log, None).await, "0");
        let error = log.append_events(create_events(&[1])).await.unwrap_err().to_string();
        assert!(error.contains("holds its lock") && error.contains(".jsonl"), "{error}");
    }

    #[tokio::test]
    async fn a_crash_at_any_byte_loses_and_repeats_no_event() {
        let directory = tempfile::tempdir().unwrap();
        let log = open_log(directory.path());
        log.append_events(create_events(&[0, 1])).await.unwrap();
        let (bytes, expected) =
            (fs::read(&log.path).unwrap(), log.read_events(None).await.unwrap());
        for length in 0..=bytes.len() {
            fs::write(&log.path, &bytes[..length]).unwrap();
            let log = open_log(directory.path());
            log.append_events(create_events(&[0, 1])).await.unwrap();
            assert_eq!(log.read_events(None).await.unwrap(), expected, "{length} bytes");
        }
    }

    #[tokio::test]
    async fn processes_share_cursors_and_one_of_a_lost_log_skips_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second] = [(); 2].map(|()| open_log(directory.path()));
        first.append_events(create_events(&[0, 1])).await.unwrap();
        second.append_events(create_events(&[1, 2])).await.unwrap();
        let cursor = second.read_events(None).await.unwrap().remove(1).cursor;
        assert_eq!(list_ids(&first, Some(&cursor)).await, "2");

        fs::remove_file(&first.path).unwrap();
        first.append_events(create_events(&[2, 1, 0])).await.unwrap();
        for cursor in [&cursor, "", "0-", "99-0", "-1", "é"] {
            assert_eq!(list_ids(&second, Some(cursor)).await, "2 1 0", "{cursor}");
        }
    }

    #[tokio::test]
    async fn a_loss_and_a_return_of_the_quorum_alternate() {
        let directory = tempfile::tempdir().unwrap();
        let log = open_log(directory.path());
        let observations =
            [(true, 3), (false, 5), (false, 6), (true, 5), (true, 9), (false, 8), (false, 9)];
        for (has_quorum, height) in observations {
            let row = QuorumData { height, is_reachable: true };
            let kind = if has_quorum { EventKind::QuorumRestored } else { EventKind::QuorumLost };
            let event = Event::new(format!("{has_quorum}{height}"), 1.0, kind(row));
            log.append_events(vec![event]).await.unwrap();
        }
        assert_eq!(list_ids(&log, None).await, "false5 true9 false9");
    }

    #[tokio::test]
    async fn a_file_that_is_not_this_log_is_refused_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let log = open_log(directory.path());
        log.append_events(create_events(&[0])).await.unwrap();
        let other_log = fs::read_to_string(&log.path).unwrap().replace(":0202", ":0303");
        for text in [&other_log, "secret key", "job_id\n1"] {
            fs::write(&log.path, text).unwrap();
            let error = open_log(directory.path()).append_events(create_events(&[1])).await;
            assert!(error.unwrap_err().to_string().contains("line 1 is no event"));
            assert_eq!(fs::read_to_string(&log.path).unwrap(), text);
        }
    }
}
