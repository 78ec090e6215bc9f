//! The certificate of the HTTP API.

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};
use tokio_rustls::rustls::CertificateError::{ExpiredContext, NotValidYetContext};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::aws_lc_rs::{Ticketer, default_provider};
use tokio_rustls::rustls::pki_types::{
    CertificateDer, PrivateKeyDer, UnixTime, pem, pem::PemObject,
};
use tokio_rustls::rustls::{Error::InvalidCertificate, RootCertStore, server::ParsedCertificate};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};

/// The `[tls]` table of a validator's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The PEM certificate for the host of `rpc_url`, followed by its intermediate certificates.
    pub certificate_file: PathBuf,
    /// The certificate's PEM private key.
    pub key_file: PathBuf,
}

impl TlsConfig {
    /// Returns at least one certificate.
    fn load_chain(&self) -> Result<Vec<CertificateDer<'static>>> {
        let certificate_path = self.certificate_file.display();
        let chain = CertificateDer::pem_file_iter(&self.certificate_file)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .map_err(redact_pem_error)
            .with_context(|| format!("cannot read tls.certificate_file {certificate_path}"))?;
        ensure!(
            !chain.is_empty(),
            "tls.certificate_file {certificate_path} has no PEM certificate"
        );
        Ok(chain)
    }

    /// Refuses a certificate that is not valid now. Only clients can judge its issuer.
    pub fn validate_period(&self) -> Result<()> {
        let chain = self.load_chain()?;
        // The library checks the period before it looks for an issuer.
        match verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(&chain[0])?,
            &RootCertStore::empty(),
            &[],
            UnixTime::now(),
            &[],
        ) {
            Err(InvalidCertificate(
                error @ (ExpiredContext { .. } | NotValidYetContext { .. }),
            )) => {
                bail!("tls.certificate_file {}: {error}", self.certificate_file.display())
            }
            _ => Ok(()),
        }
    }

    pub fn validate_host(&self, host: &str) -> Result<()> {
        let (chain, name) = (self.load_chain()?, host.trim_matches(['[', ']']).try_into()?);
        Ok(verify_server_name(&ParsedCertificate::try_from(&chain[0])?, &name)?)
    }

    pub fn load_acceptor(&self) -> Result<TlsAcceptor> {
        let (certificate_path, key_path) =
            (self.certificate_file.display(), self.key_file.display());
        let chain = self.load_chain()?;
        let key =
            PrivateKeyDer::from_pem_file(&self.key_file).map_err(redact_pem_error).with_context(
                || format!("cannot read a PEM private key from tls.key_file {key_path}"),
            )?;
        let mut config = (ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key))
        .with_context(|| format!("cannot use the key {key_path} with {certificate_path}"))?;
        // Thousands of workers reconnect after each idle period. The default cache resumes only 256.
        config.ticketer = Ticketer::new()?;
        // HTTP/2 needs a credential, so only a client that offers nothing else gets it.
        config.alpn_protocols = ["http/1.1", "http/1.0", "h2"].map(Vec::from).into();
        Ok(Arc::new(config).into())
    }
}

/// A syntax error holds bytes of the file, which can be a whole private key.
fn redact_pem_error(error: pem::Error) -> anyhow::Error {
    match error {
        pem::Error::Io(_) | pem::Error::NoItemsFound => error.into(),
        _ => anyhow!("expected a BEGIN line, base64 lines and an END line; check the line breaks"),
    }
}
