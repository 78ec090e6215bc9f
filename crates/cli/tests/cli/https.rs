//! Validators serve their API over TLS, and every role verifies their certificates.

use crate::support::{
    CommandNetwork, create_command, create_devnet, run_failing_command, wait_until,
};
use std::fs;

/// Writes the self-signed certificate `NAME.crt` for `host`, and `NAME.key`.
fn write_certificate(network: &CommandNetwork, name: &str, host: &str) -> String {
    let identity = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    network.write_file(&format!("{name}.key"), &identity.signing_key.serialize_pem());
    network.write_file(&format!("{name}.crt"), &identity.cert.pem());
    identity.cert.pem()
}

#[tokio::test]
async fn night_settles_over_https_and_an_unverified_validator_is_refused() {
    let network = CommandNetwork::create().await;
    let _reservations = create_devnet(network.get_directory(), "--executors 1 --watchers 1").await;
    let read_file = |name: &str| fs::read_to_string(network.get_file_path(name)).unwrap();
    network.write_file("genesis.json", &read_file("genesis.json").replace("http://", "https://"));
    // The last validator's certificate is trusted, but names another host.
    let certificates = [("local", "127.0.0.1"), ("other", "other.invalid")]
        .map(|(name, host)| write_certificate(&network, name, host));
    network.write_file("roots.pem", &certificates.concat());
    let configure_tls = |index: usize, certificate: &str, key: &str| {
        let path = format!("nodes/validator-{index}/config.toml");
        let text = read_file(&path);
        let base = text.split("[tls]").next().unwrap();
        let files = format!("certificate_file = '../../{certificate}'\nkey_file = '../../{key}'");
        network.write_file(&path, &format!("{base}[tls]\n{files}\n"));
    };
    for (certificate, key, expected) in [
        ("absent.crt", "local.key", "cannot read tls.certificate_file"),
        ("local.key", "local.key", "has no PEM certificate"),
        ("local.crt", "local.crt", "cannot read a PEM private key"),
        ("local.crt", "other.key", "cannot use the key"),
    ] {
        configure_tls(0, certificate, key);
        let command = "validator run --config nodes/validator-0/config.toml";
        let error = run_failing_command(network.get_directory(), command).await;
        assert!(error.contains(expected), "{error}");
    }
    for separator in [" ", "\\n", ""] {
        network.write_file("joined.pem", &read_file("local.key").replace('\n', separator));
        for (certificate, key) in [("local.crt", "joined.pem"), ("joined.pem", "local.key")] {
            configure_tls(0, certificate, key);
            let command = "validator run --config nodes/validator-0/config.toml";
            let error = run_failing_command(network.get_directory(), command).await;
            let reason = error.rsplit_once("joined.pem").unwrap().1.lines().next().unwrap();
            assert!(!reason.contains('[') && reason.contains("line breaks"), "{error}");
        }
    }
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    network.write_file("expired.key", &key.serialize_pem());
    network.write_file("expired.crt", &parameters.self_signed(&key).unwrap().pem());
    for (name, check, expected) in [
        ("local", "tls", "ok "),
        ("local", "membership", "ok "),
        ("expired", "tls", "failed "),
        ("other", "membership", "warning "),
    ] {
        configure_tls(0, &format!("{name}.crt"), &format!("{name}.key"));
        let arguments = "preflight validator --config nodes/validator-0/config.toml";
        let output = create_command(network.get_directory(), arguments).output().await.unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        let line = report.lines().find(|line| line[8..].starts_with(check));
        assert!(line.unwrap().starts_with(expected), "{name}: {report}");
    }
    for (index, name) in ["local", "local", "local", "other"].into_iter().enumerate() {
        configure_tls(index, &format!("{name}.crt"), &format!("{name}.key"));
    }

    // Returns the output of a command that trusts the certificates in `roots_name`.
    let run_trusting = async |roots_name: &str, arguments: &str| {
        let mut command = create_command(network.get_directory(), arguments);
        command.env("SSL_CERT_FILE", network.get_file_path(roots_name)).env_remove("SSL_CERT_DIR");
        let output = command.output().await.unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stderr) }
    };
    let run_command = async |arguments: &str| run_trusting("roots.pem", arguments).await;
    run_command("devnet start --dir .").await.unwrap();
    let watcher = network.run_command("key show nodes/watcher-0/node.key").await;
    let authorization = format!("account authorize-worker {}", watcher.trim());
    wait_until("the watcher is authorized", async || run_command(&authorization).await.is_ok())
        .await;
    network
        .write_file("jobs.csv", "job_id,beneficiary,limit,steps,seed\nclaim,payee,45,1000000,1\n");
    let submission = "batch submit jobs.csv --batch-id night";
    wait_until("the batch is saved", async || run_command(submission).await.is_ok()).await;
    let summary = run_command("batch wait night --results --timeout 600").await.unwrap();
    assert!(summary.contains("45.00 EUR"), "{summary}");
    run_command("result get night claim --no-recompute --output result").await.unwrap();

    let genesis =
        gerdt_client::files::load_genesis(&network.get_file_path("genesis.json")).unwrap();
    let refuse_validator = async |index: usize, roots_name: &str| {
        let urls = format!("validator_urls = ['{}']", genesis.validators.0[index].rpc_url);
        network.write_file(&format!("{index}.toml"), &format!("genesis = 'genesis.json'\n{urls}"));
        let error = run_trusting(roots_name, &format!("status --config {index}.toml")).await;
        assert!(error.as_ref().is_err_and(|text| text.contains("certificate")), "{error:?}");
    };
    tokio::join!(refuse_validator(3, "roots.pem"), refuse_validator(0, "other.crt"));

    // A running executor adopts root certificates that change after its first request.
    network.write_file("renewed.pem", &certificates[1]);
    let mut devnet =
        gerdt_devnet::Devnet::open(crate::support::BINARY.as_ref(), network.get_directory())
            .unwrap();
    devnet.kill_nodes(|node| node.name == "executor-0").unwrap();
    let mut command = create_command(
        network.get_directory(),
        "executor run --config nodes/executor-0/config.toml",
    );
    command.env("SSL_CERT_FILE", network.get_file_path("renewed.pem")).env_remove("SSL_CERT_DIR");
    command.stderr(fs::File::create(network.get_file_path("executor.log")).unwrap());
    let _executor = command.kill_on_drop(true).spawn().unwrap();
    wait_until("the executor refuses a certificate", async || {
        read_file("executor.log").contains("certificate")
    })
    .await;
    network.write_file("renewed.pem", &certificates[0]);
    network
        .write_file("jobs.csv", "job_id,beneficiary,limit,steps,seed\nnext,payee,45,1000000,2\n");
    let submission = "batch submit jobs.csv --batch-id renewed";
    wait_until("the batch is saved", async || run_command(submission).await.is_ok()).await;
    run_command("batch wait renewed --timeout 120").await.unwrap();
}

#[tokio::test]
#[ignore = "needs openssl"]
async fn the_documented_self_signed_certificate_certifies_no_other_host() {
    let mut network = crate::support::TestNetwork::create(Default::default()).await;
    let directory = network.get_file_path("");
    let run_script = |script: &str| {
        let mut command = std::process::Command::new("sh");
        let output = command.args(["-c", script]).current_dir(&directory).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let mut blocks = include_str!("../../../../docs/guides/deployment.md").split("```");
    let script = blocks.find_map(|block| block.strip_prefix("sh\nopenssl req")).unwrap();
    fs::create_dir(directory.join("validator")).unwrap();
    let node = network.devnet.get_node("validator-0").unwrap().clone();
    let table = "[tls]\ncertificate_file = '../../leaf.crt'\nkey_file = '../../leaf.key'\n";
    fs::write(node.get_config_path(), fs::read_to_string(node.get_config_path()).unwrap() + table)
        .unwrap();
    let port = node.rpc_url.as_ref().unwrap().rsplit_once(':').unwrap().1;
    for (root_host, host, leaf_name) in [
        ("localhost", "localhost", None),
        ("alpha.example", "localhost", Some("DNS:localhost")),
        ("alpha.example", "127.0.0.1", Some("IP:127.0.0.1")),
    ] {
        run_script(&format!("openssl req{}", script.replace("alpha.example", root_host)));
        run_script(&match leaf_name {
            None => "cp validator/tls.crt leaf.crt && cp validator/tls.key leaf.key".into(),
            Some(name) => format!(
                "openssl req -x509 -newkey ed25519 -noenc -subj /CN=leaf -addext subjectAltName={name} \
                 -addext basicConstraints=CA:FALSE -CA validator/tls.crt -CAkey validator/tls.key \
                 -keyout leaf.key -out leaf.crt"
            ),
        });
        network.devnet.start_nodes(|other| other.name == node.name).unwrap();
        let mut command =
            network.create_command(&format!("status --validator https://{host}:{port}"));
        command
            .env("SSL_CERT_FILE", directory.join("validator/tls.crt"))
            .env_remove("SSL_CERT_DIR");
        wait_until("the certificate is accepted or refused", async || {
            let output = command.output().await.unwrap();
            let is_refused = String::from_utf8_lossy(&output.stderr).contains("certificate");
            // Without a quorum the command fails, but prints the validator's own report.
            let is_accepted = !output.stdout.is_empty();
            assert!(
                if leaf_name.is_some() { !is_accepted } else { !is_refused },
                "{leaf_name:?}: {output:?}"
            );
            is_accepted || is_refused
        })
        .await;
        network.devnet.kill_nodes(|other| other.name == node.name).unwrap();
    }
}

#[test]
fn the_documented_rotation_keeps_the_url_of_the_ceremony() {
    let words = include_str!("../../../../docs/guides/deployment.md").split_whitespace();
    let urls = Vec::from_iter(words.filter(|word| word.ends_with("://alpha.example:7601")));
    assert!(urls.len() >= 3 && urls.iter().all(|url| url.starts_with("https://")), "{urls:?}");
}
