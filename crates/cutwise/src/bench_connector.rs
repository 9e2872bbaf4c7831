//! The benchmark driver's connections to the nodes' SQL and HTTP ports.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use cutwise_transport::credentials::create_crypto_provider;
use cutwise_workload::bench::Connector;
use futures::future::BoxFuture;
use tokio_postgres::Client;
use ureq::Agent;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::client::open_connection;
use crate::connection_string::ConnectionString;
use crate::files::read_text_file;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub struct BenchConnector {
    ca_file: Option<PathBuf>,
    /// Trusts only `ca_file`, so without one every HTTPS request fails.
    agent: Agent,
}

impl BenchConnector {
    pub fn new(ca_file: Option<PathBuf>) -> Result<Self> {
        let mut authorities = Vec::new();
        if let Some(path) = &ca_file {
            let certificate = Certificate::from_pem(read_text_file(path)?.as_bytes());
            authorities
                .push(certificate.with_context(|| format!("cannot read {}", path.display()))?);
        }
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(create_crypto_provider())
            .root_certs(RootCerts::new_with_certs(&authorities));
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .timeout_global(Some(REQUEST_TIMEOUT))
            .tls_config(tls.build());
        Ok(Self { ca_file, agent: config.build().into() })
    }
}

impl Connector for BenchConnector {
    fn connect<'a>(&'a self, dsn: &'a str) -> BoxFuture<'a, Result<Client>> {
        Box::pin(open_connection(dsn, self.ca_file.as_deref(), |_| {}))
    }

    fn fetch_metrics(&self, url: &str, dsn: &str) -> Result<String> {
        let (mut request, config) = (self.agent.get(url), ConnectionString::parse(dsn)?.config);
        if url.starts_with("https://")
            && let (Some(user), Some(password)) = (config.get_user(), config.get_password())
        {
            let credentials = BASE64_STANDARD.encode([user.as_bytes(), b":", password].concat());
            request = request.header("authorization", format!("Basic {credentials}"));
        }
        Ok(request.call()?.body_mut().read_to_string()?)
    }
}
