//! Starts networks and runs commands against them.

use gerdt_devnet::{Devnet, DevnetOptions};
use serde::de::DeserializeOwned;
use std::{
    fs, io,
    net::UdpSocket,
    path::{Path, PathBuf},
    process::Output,
    sync::LazyLock,
    time::Duration,
};
use tempfile::TempDir;
use tokio::{
    process::Command,
    sync::{Semaphore, SemaphorePermit},
    time,
};

pub const BINARY: &str = env!("CARGO_BIN_EXE_gerdt");
/// Bounds every wait. It detects a hang and says nothing about speed.
pub const TIMEOUT: Duration = Duration::from_secs(600);

/// Limits concurrent networks to what the machine can run.
static NETWORK_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(2))
});

pub async fn acquire_network_permit() -> SemaphorePermit<'static> {
    NETWORK_PERMITS.acquire().await.unwrap()
}

/// A devnet in a temporary directory, which is also the working directory of its commands.
/// They share one height file with `devnet.create_client()`, so a lagging validator cannot serve a
/// state from before an earlier step of the test.
pub struct TestNetwork {
    pub devnet: Devnet,
    directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl TestNetwork {
    /// Writes a devnet without starting it, so that a test can set behaviours first.
    pub async fn create(options: DevnetOptions) -> Self {
        let permit = acquire_network_permit().await;
        let directory = TempDir::with_prefix("gerdt-test-").unwrap();
        let devnet = Devnet::create(Path::new(BINARY), directory.path(), &options).unwrap();
        Self { devnet: devnet.share_height_file(), directory, _permit: permit }
    }

    /// Extracts a stopped devnet from a `.tar.zst` archive.
    pub async fn unpack(archive: &[u8]) -> Self {
        let permit = acquire_network_permit().await;
        let directory = TempDir::with_prefix("gerdt-test-").unwrap();
        tar::Archive::new(zstd::Decoder::new(archive).unwrap()).unpack(&directory).unwrap();
        let devnet = Devnet::open(Path::new(BINARY), directory.path()).unwrap();
        Self { devnet: devnet.share_height_file(), directory, _permit: permit }
    }

    pub async fn start(options: DevnetOptions) -> Self {
        let mut network = Self::create(options).await;
        network.devnet.start_network().await.unwrap();
        network
    }

    pub fn get_file_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// Creates a client command from space-separated `arguments`.
    pub fn create_command(&self, arguments: &str) -> Command {
        create_command(self.directory.path(), arguments)
    }

    /// Runs a command that must succeed, and returns its stdout.
    pub async fn run_command(&self, arguments: &str) -> String {
        run_command(self.directory.path(), arguments).await
    }

    /// Runs a command that must fail, and returns its stderr.
    pub async fn run_failing_command(&self, arguments: &str) -> String {
        run_failing_command(self.directory.path(), arguments).await
    }

    /// Runs a command that must succeed with `--json`, and parses its stdout.
    pub async fn run_json<T: DeserializeOwned>(&self, arguments: &str) -> T {
        run_json(self.directory.path(), arguments).await
    }

    /// Writes `BATCH_ID.csv` with jobs of every integer kernel, and submits it.
    pub async fn submit_jobs(&self, batch_id: &str, job_count: usize, step_count: u64) {
        let mut text = "job_id,beneficiary,limit,steps,seed,kernel,result_bytes\n".to_owned();
        for (index, kernel) in
            (0..job_count).zip(gerdt_engine::workloads::Kernel::INTEGER.iter().cycle())
        {
            text += &format!(
                "job-{index},policy-{},250000.00,{step_count},{index},{kernel},20000\n",
                index % 5
            );
        }
        fs::write(self.get_file_path(&format!("{batch_id}.csv")), text).unwrap();
        self.run_command(&format!("batch submit {batch_id}.csv --batch-id {batch_id}")).await;
    }

    /// Waits for a batch, asserts that it equals `run-local` of `BATCH_ID.csv`, and returns its report.
    pub async fn assert_settles_correctly(&self, batch_id: &str) -> Vec<gerdt_client::ReportRow> {
        self.run_command(&format!("batch wait {batch_id}")).await;
        let rows: Vec<_> = self.run_json(&format!("batch report {batch_id}")).await;
        let expected_rows: Vec<_> = self.run_json(&format!("batch run-local {batch_id}.csv")).await;
        let list_outcomes = |rows: &[gerdt_client::ReportRow]| -> Vec<_> {
            rows.iter()
                .map(|row| {
                    (row.job_id.clone(), row.status, row.payout, row.step_count, row.result_root)
                })
                .collect()
        };
        assert_eq!(list_outcomes(&rows), list_outcomes(&expected_rows));
        rows
    }
}

impl Drop for TestNetwork {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in &self.devnet.get_manifest().nodes {
                eprintln!("--- {}\n{}", node.name, node.read_log_tail());
            }
        }
    }
}

/// The directory of a devnet that a test creates and starts by commands. Dropping it stops the nodes.
pub struct CommandNetwork {
    directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl CommandNetwork {
    pub async fn create() -> Self {
        let permit = acquire_network_permit().await;
        Self { directory: TempDir::with_prefix("gerdt-test-").unwrap(), _permit: permit }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_file_path(&self, file_name: &str) -> PathBuf {
        self.get_directory().join(file_name)
    }

    pub fn write_file(&self, file_name: &str, text: &str) {
        fs::write(self.get_file_path(file_name), text).unwrap();
    }

    pub async fn run_command(&self, arguments: &str) -> String {
        run_command(self.get_directory(), arguments).await
    }
}

impl Drop for CommandNetwork {
    fn drop(&mut self) {
        create_command(self.get_directory(), "devnet down --dir .").as_std_mut().output().unwrap();
    }
}

/// Takes the reservations that a `devnet` command released at its exit. Without them, another
/// devnet can be allocated a port of the one in `directory` while no validator listens on it.
pub fn reserve_ports(directory: &Path) -> io::Result<Vec<UdpSocket>> {
    let genesis = gerdt_client::files::load_genesis(&directory.join("genesis.json")).unwrap();
    (genesis.validators.0.iter())
        .flat_map(|member| [&member.peer_address, member.rpc_url.trim_start_matches("http://")])
        .map(UdpSocket::bind)
        .collect()
}

/// Runs `devnet create` in the empty `directory`, and returns the reservations of its ports.
pub async fn create_devnet(directory: &Path, options: &str) -> Vec<UdpSocket> {
    loop {
        run_command(directory, format!("devnet create --dir . {options}").trim_end()).await;
        match reserve_ports(directory) {
            // Another devnet has been allocated a port since the command's exit.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                fs::remove_dir_all(directory).and_then(|()| fs::create_dir(directory)).unwrap();
            }
            result => return result.unwrap(),
        }
    }
}

/// Creates a command that runs in `directory` with the `client.toml` of that directory.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command
        .args(arguments.split(' '))
        .current_dir(directory)
        .env("GERDT_CONFIG", "client.toml")
        .kill_on_drop(true);
    command
}

async fn collect_output(directory: &Path, arguments: &str, expects_success: bool) -> Output {
    let output = time::timeout(TIMEOUT, create_command(directory, arguments).output()).await;
    let output = output.unwrap_or_else(|_| panic!("`{arguments}` timed out")).unwrap();
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(output.status.success(), expects_success, "`{arguments}`:\n{stdout}\n{stderr}");
    output
}

/// Runs a command that must succeed, and returns its stdout.
pub async fn run_command(directory: &Path, arguments: &str) -> String {
    String::from_utf8(collect_output(directory, arguments, true).await.stdout).unwrap()
}

/// Runs a command that must fail, and returns its stderr.
pub async fn run_failing_command(directory: &Path, arguments: &str) -> String {
    String::from_utf8(collect_output(directory, arguments, false).await.stderr).unwrap()
}

pub async fn run_json<T: DeserializeOwned>(directory: &Path, arguments: &str) -> T {
    serde_json::from_str(&run_command(directory, &format!("{arguments} --json")).await).unwrap()
}

/// Builds `library_path` from the C file of this directory that has its stem.
pub async fn compile_preload_library(library_path: &Path) {
    let directory = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli"));
    let source_path = directory.join(library_path.file_name().unwrap()).with_extension("c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(library_path).arg(source_path);
    assert!(compiler.status().await.unwrap().success());
}

/// Polls `condition` until it holds.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = time::Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(time::Instant::now() < deadline, "timeout waiting until {description}");
        time::sleep(Duration::from_millis(100)).await;
    }
}
