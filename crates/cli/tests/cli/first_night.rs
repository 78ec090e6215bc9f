//! Runs the commands of docs/guides/first-night.md, and on its chain the issuance of accounts.md.

use crate::support::{BINARY, TIMEOUT, acquire_network_permit};
use gerdt_client::files::read_key;
use gerdt_devnet::PortAllocator;
use std::{fs, os::unix::fs::symlink, path::Path};
use tokio::process::Command;

const GUIDE: &str = include_str!("../../../../docs/guides/first-night.md");
const ACCOUNTS_GUIDE: &str = include_str!("../../../../docs/guides/accounts.md");
const GUESTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests");

fn list_shell_blocks(guide: &str) -> impl Iterator<Item = &str> {
    guide.split("```").filter_map(|block| block.strip_prefix("sh\n"))
}

/// Returns the guide's issuance for a quorum of validators, and a check of its effect.
fn create_issuance_script() -> String {
    let block = list_shell_blocks(ACCOUNTS_GUIDE).find(|block| block.contains("account issue"));
    let commands = block.unwrap().replace("validator/", "alpha/").replace("TREASURY", "EXCHANGE");
    let approvals = ["alpha", "beta", "gamma"].map(|name| commands.replace("alpha", name));
    approvals.concat() + "gerdt account statement | grep refill-2027\n"
}

/// Returns the guide's shell blocks as one script, with a free port in place of each of its own.
fn create_script(ports: &mut PortAllocator) -> String {
    let mut blocks = Vec::from_iter(list_shell_blocks(GUIDE).map(str::to_owned));
    blocks.insert(blocks.len() - 1, create_issuance_script());
    let commands = blocks.concat();
    let mut parts = commands.split("127.0.0.1:");
    let mut script = "trap 'kill -KILL $(jobs -rp) || true' EXIT\n".to_owned();
    script.extend(parts.next());
    for part in parts {
        let port = ports.allocate_port().unwrap();
        script += &format!("127.0.0.1:{port}{}", part.trim_start_matches(char::is_numeric));
    }
    script
}

#[tokio::test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
async fn the_guide_leads_from_nothing_to_a_payment_file_on_a_production_chain() {
    let _permit = acquire_network_permit().await;
    let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortAllocator::default());
    symlink(GUESTS_DIRECTORY, directory.path().join("guests")).unwrap();
    let binary_directory = Path::new(BINARY).parent().unwrap().display();
    // `timeout` ends the script's whole process group.
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", &TIMEOUT.as_secs().to_string(), "bash", "-eux", "-c"]);
    command.arg(create_script(&mut ports)).current_dir(&directory).env_remove("GERDT_CONFIG");
    command.env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()));
    let output = command.output().await.unwrap();

    let read_file = |name| {
        fs::read_to_string(directory.path().join("first-night").join(name)).unwrap_or_default()
    };
    let messages = String::from_utf8_lossy(&output.stderr);
    let logs = ["executor.log", "watcher.log"].map(read_file);
    assert!(output.status.success(), "{messages}\n{}", logs.join("\n"));
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("exchange (production)"));
    assert!(!messages.contains("warning: no executor"), "{messages}");
    assert!(logs[0].contains("with a balance in the genesis"), "{}", logs[0]);
    let payment_file = read_file("morning.xml");
    for expected in ["<NbOfTxs>2<", ">81020.62<", ">9501.54<", "NL91ABNA0417164300"] {
        assert!(payment_file.contains(expected), "no {expected} in {payment_file}");
    }
    // Without an executor the watcher would claim each job alone, and the file would be the same.
    let provider = read_key(&directory.path().join("first-night/provider/account.key")).unwrap();
    let provider = &provider.get_public_key().to_string()[..8];
    assert!(
        stdout.lines().any(|line| line.contains("claim") && line.contains(provider)),
        "{stdout}"
    );
}
