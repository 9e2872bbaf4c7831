//! The PostgreSQL client of the subcommands.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cutwise_transport::credentials::{CertificateClock, TrustStore, create_crypto_provider};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, SignatureScheme};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::connection_string::ConnectionString;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// With the default of two hours, a command would wait that long for a node that has lost power.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// A connection string, such as postgresql://operator@host:5432/cutwise. PGPASSWORD supplies a missing password.
    #[arg(long, env = "CUTWISE_DSN", hide_env_values = true)]
    pub dsn: String,
    /// The cluster's ca.pem. Requires TLS, and verifies the node's certificate.
    #[arg(long, value_name = "FILE", env = "PGSSLROOTCERT")]
    pub ca_file: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Prints the node's notices and warnings to standard error.
    pub async fn connect(&self) -> Result<Client> {
        open_connection(&self.dsn, self.ca_file.as_deref(), |notice| eprintln!("{notice}")).await
    }

    /// As [`Self::connect`], but sees every fragment whatever the role's default scope is.
    pub async fn connect_globally(&self) -> Result<Client> {
        let client = self.connect().await?;
        client.batch_execute("SET cutwise.scope = 'global'").await?;
        Ok(client)
    }
}

fn is_local(config: &Config) -> bool {
    let is_local_host = |host: &Host| match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().as_ref().is_ok_and(IpAddr::is_loopback)
        }
        Host::Unix(_) => true,
    };
    config.get_hostaddrs().iter().all(IpAddr::is_loopback)
        && config.get_hosts().iter().all(is_local_host)
}

/// Connects to a node on this machine, and discards its notices.
pub async fn connect(dsn: &str) -> Result<Client> {
    open_connection(dsn, None, |_| {}).await
}

pub async fn open_connection(
    dsn: &str,
    ca_file: Option<&Path>,
    handle_notice: fn(&str),
) -> Result<Client> {
    let parsed = ConnectionString::parse(dsn)?;
    let (mut config, ca_file) = (parsed.config, parsed.ca_file.as_deref().or(ca_file));
    ensure!(
        ca_file.is_some() || !parsed.requires_verification,
        "this sslmode needs the cluster's ca.pem; add sslrootcert, or pass --ca-file"
    );
    ensure!(
        ca_file.is_some() || parsed.revocation_file.is_none(),
        "sslcrl needs the cluster's ca.pem; add sslrootcert, or pass --ca-file"
    );
    ensure!(
        ca_file.is_some() || is_local(&config),
        "a node on another machine must be verified before it gets the password; pass --ca-file"
    );
    if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
        config.password(password);
    }
    if ca_file.is_some() {
        config.ssl_mode(SslMode::Require);
    }
    if config.get_keepalives_idle() == Config::new().get_keepalives_idle() {
        config.keepalives_idle(KEEPALIVE_INTERVAL).keepalives_interval(KEEPALIVE_INTERVAL);
    }
    let tls_config = build_tls_config(ca_file, parsed.revocation_file.as_deref())?;
    let connecting = config.connect(MakeRustlsConnect::new(tls_config));
    let (client, mut connection) = tokio::time::timeout(CONNECT_TIMEOUT, connecting)
        .await
        .with_context(|| format!("the node did not answer within {CONNECT_TIMEOUT:?}"))??;
    tokio::spawn(async move {
        while let Some(Ok(message)) =
            std::future::poll_fn(|context| connection.poll_message(context)).await
        {
            if let AsyncMessage::Notice(notice) = message {
                handle_notice(&format!(
                    "{}: {}",
                    notice.severity().to_lowercase(),
                    notice.message()
                ));
            }
        }
    });
    Ok(client)
}

/// The context of an error after which the transaction may have committed.
#[derive(Debug)]
pub struct UnknownOutcome;

impl std::fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the outcome is unknown, so check it before repeating a write")
    }
}

/// Adds [`UnknownOutcome`] to the error of a request that commits, unless the node rolled it back.
pub fn classify_commit_error(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error: anyhow::Error = error.into();
    let report = error.downcast_ref().and_then(tokio_postgres::Error::as_db_error);
    let is_rolled_back = report.is_some_and(|report| {
        report.severity() == "ERROR" && *report.code() != SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN
    });
    if is_rolled_back { error } else { error.context(UnknownOutcome) }
}

pub async fn commit_transaction(client: &Client) -> Result<()> {
    client.batch_execute("COMMIT").await.map_err(classify_commit_error)
}

/// Joins the causes of `error`, and adds the SQLSTATE of one that a node sent.
pub fn format_error(error: &anyhow::Error) -> String {
    let mut messages = Vec::new();
    for cause in error.chain() {
        if let Some(report) = cause.downcast_ref().and_then(tokio_postgres::Error::as_db_error) {
            messages.push(format!("{} (SQLSTATE {})", report.message(), report.code().code()));
            break;
        }
        messages.push(cause.to_string());
    }
    messages.join(": ")
}

fn build_tls_config(
    ca_file: Option<&Path>,
    revocation_file: Option<&Path>,
) -> Result<ClientConfig> {
    let provider = create_crypto_provider();
    let verifier = Arc::new(AnyCertificateVerifier(provider.signature_verification_algorithms));
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let Some(path) = ca_file else {
        return Ok(builder
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_no_client_auth());
    };
    let mut trust_store = TrustStore::load(path)?;
    if let Some(path) = revocation_file {
        trust_store.replace_revocation_list(path)?;
    }
    let verifier = trust_store.build_server_verifier()?;
    let mut config = builder.with_webpki_verifier(verifier).with_no_client_auth();
    config.time_provider = Arc::new(CertificateClock);
    Ok(config)
}

/// Encrypts without verifying the certificate, as libpq does when it has no root certificate.
#[derive(Debug)]
struct AnyCertificateVerifier(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificateVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
