//! The height file, alone and shared by several clients.

use crate::mock::*;
use gerdt_client::{Client, ClientError, ClientOptions, ReplyError};
use gerdt_types::{Genesis, Height};
use std::{fs, path::Path, time::Duration};
use tempfile::{NamedTempFile, TempDir};

fn create_options(path: &Path) -> ClientOptions {
    ClientOptions { height_file: Some(path.into()), ..ClientOptions::from_genesis() }
}

/// Starts a chain whose validator set has the index 2.
async fn start_network() -> Network {
    let network = Network::start().await;
    (0..2).for_each(|_| network.chain.lock().change_validators(&network.urls, 3));
    network
}

/// The directory also receives the file's change log.
fn create_file() -> (TempDir, NamedTempFile) {
    let directory = tempfile::tempdir().unwrap();
    let file = NamedTempFile::new_in(&directory).unwrap();
    (directory, file)
}

fn read_set_index(path: &Path) -> u32 {
    fs::read_to_string(path).unwrap().split_whitespace().last().unwrap().parse().unwrap()
}

/// Stores a new height in the file at `path`, and returns it.
async fn store_height(network: &Network, path: &Path) -> Height {
    network.chain.lock().produce_block();
    network.create_client_with(create_options(path)).fetch_height().await.unwrap()
}

fn load_height(genesis: Genesis, path: &Path) -> Result<Height, ClientError> {
    Ok(Client::new(genesis, create_options(path))?.get_height())
}

#[tokio::test]
async fn shared_file_keeps_the_maximum_height_of_its_chain() {
    let (network, (_directory, file)) = (start_network().await, create_file());
    let (path, second) = (file.path(), network.create_client_with(create_options(file.path())));
    // Another process stores height 100 of set 2 while a reply for height 1 of set 1 is in flight.
    let line = format!("gerdt-height-v2 {} {:020} {:010}\n", second.get_chain_id(), 100, 2);
    let (owned_path, write_once) = (path.to_owned(), std::sync::Once::new());
    network.set_all_faults(Fault::Forge(std::sync::Arc::new(move |chain, query| {
        write_once.call_once(|| fs::write(&owned_path, &line).unwrap());
        gerdt_types::encode(&chain.create_reply(1, query))
    })));
    assert_eq!(second.fetch_height().await, Ok(1));
    assert_eq!(load_height(create_genesis(), path), Ok(100));
    assert_eq!(read_set_index(path), 2);
    let other_genesis = Genesis { chain_name: "other".into(), ..create_genesis() };
    assert_eq!(load_height(other_genesis, path), Ok(0));

    fs::write(path, "unrelated content").unwrap();
    assert!(load_height(create_genesis(), path).is_err());
    assert_eq!(fs::read_to_string(path).unwrap(), "unrelated content");
}

#[tokio::test]
async fn stored_height_is_written_again_before_it_is_used() {
    let (network, (_directory, file)) = (start_network().await, create_file());
    let height = store_height(&network, file.path()).await;
    file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(load_height(create_genesis(), file.path()), Ok(height));
    assert_ne!(fs::metadata(&file).unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
    assert_eq!(read_set_index(file.path()), 2);
}

#[tokio::test]
async fn file_that_a_power_loss_filled_with_zeros_is_reused() {
    let (network, (_directory, file)) = (start_network().await, create_file());
    store_height(&network, file.path()).await;
    fs::write(&file, vec![0; fs::read(&file).unwrap().len()]).unwrap();
    let height = store_height(&network, file.path()).await;
    assert_eq!(load_height(create_genesis(), file.path()), Ok(height));
    assert_eq!(read_set_index(file.path()), 2);
}

#[tokio::test]
async fn a_running_client_honours_the_height_that_another_has_stored() {
    let (network, (_directory, file)) = (start_network().await, create_file());
    let running = network.create_client_with(create_options(file.path()));
    let min_height = store_height(&network, file.path()).await;
    network.set_all_faults(create_lag_fault(|_| 2));
    let result = running.fetch_height().await;
    let Err(ClientError::Unavailable { reason, .. }) = result else { panic!("{result:?}") };
    assert_eq!(reason, ReplyError::Behind { height: 2, min_height });
    assert_eq!(running.get_validator_changes().len(), 2);
}

#[tokio::test]
async fn a_held_lock_fails_a_read_at_its_timeout_and_blocks_no_timer() {
    let (network, (_directory, file)) = (start_network().await, create_file());
    let height = store_height(&network, file.path()).await;
    let holder = file.reopen().unwrap();
    holder.lock().unwrap();
    // A client that blocks on the lock gets it after 60 s, and fails the test instead of hanging.
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    let thread = std::thread::spawn(move || {
        receiver.recv_timeout(Duration::from_secs(60)).ok();
        holder.unlock().unwrap();
    });
    let options = ClientOptions { timeout: Duration::from_secs(1), ..create_options(file.path()) };
    let error = network.create_client_with(options).fetch_height().await.unwrap_err().to_string();
    assert!(error.contains(file.path().to_str().unwrap()) && error.contains("lock"), "{error}");

    let client = network.create_client_with(create_options(file.path()));
    assert!(tokio::time::timeout(Duration::from_millis(50), client.fetch_height()).await.is_err());
    drop(sender);
    thread.join().unwrap();
    assert!(client.fetch_height().await.unwrap() >= height);
}

#[tokio::test]
async fn a_failed_append_of_changes_fails_no_read_and_is_repeated() {
    let (network, (_directory, file)) = (start_network().await, create_file());
    let log_path = file.path().with_added_extension("validators");
    // The device reads as an empty file, but cannot be resized.
    std::os::unix::fs::symlink("/dev/null", &log_path).unwrap();
    let create_client = || network.create_client_with(create_options(file.path()));
    let running = create_client();
    running.fetch_height().await.unwrap();
    create_client().fetch_height().await.unwrap();
    assert_eq!(read_set_index(file.path()), 2);

    fs::remove_file(log_path).unwrap();
    running.fetch_height().await.unwrap();
    assert_eq!(create_client().get_validator_changes().len(), 2);
}

#[test]
fn a_failed_write_of_the_height_is_an_error_by_default() {
    let error = load_height(create_genesis(), Path::new("/dev/full")).unwrap_err().to_string();
    assert!(error.contains("No space left"), "{error}");
}
