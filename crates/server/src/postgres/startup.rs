//! TLS negotiation, authentication and the session's initial settings.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use cutwise_engine::{DATABASE_NAME, Session};
use cutwise_sql::truncate_name;
use cutwise_types::{Error, Result, SqlState};
use pgwire::api::auth::sasl::scram::{ScramSecret, ScramServerAuth};
use pgwire::api::auth::sasl::{SCRAM_SHA_256_METHOD, SCRAM_SHA_256_PLUS_METHOD};
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, PasswordMessageFamily, SecretKey,
    Startup,
};
use pgwire::messages::{
    PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend, ProtocolVersion,
};
use pgwire::tokio::server::{MaybeTls, negotiate_tls};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::connection::Connection;
use super::listener::Server;
use super::wire::{
    Failure, MessageReader, MessageWriter, WireResult, create_protocol_error, split_socket,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns `None` for a cancel request and for a rejected client.
pub async fn open_connection(socket: TcpStream, server: &Server) -> io::Result<Option<Connection>> {
    let (address, deadline) = (socket.peer_addr()?.ip(), Instant::now() + STARTUP_TIMEOUT);
    let negotiation = negotiate_tls::<()>(socket, Some(server.tls_acceptor.clone()));
    let Some(socket) = timeout_at(deadline, negotiation).await?? else {
        return Ok(None);
    };
    let parts = socket.into_parts();
    let is_encrypted = matches!(parts.io, MaybeTls::Tls(_));
    let (reader, writer) = split_socket(parts.io, parts.read_buf);
    let mut handshake = Handshake { reader, writer, server, failure_delay: Duration::ZERO };
    match timeout_at(deadline, handshake.open_session(address, is_encrypted)).await? {
        Ok(Some((session, permit))) => {
            let Handshake { mut reader, mut writer, .. } = handshake;
            reader.memory = Some(session.get_memory());
            session.set_client_address(address);
            let registration = server.cancel_registry.register_session(&session);
            let (process_id, secret) = registration.key;
            writer.queue_message(Backend::BackendKeyData(BackendKeyData::new(
                process_id,
                SecretKey::I32(secret),
            )))?;
            Ok(Some(Connection::new(reader, writer, session, (registration, permit))))
        }
        Ok(None) => timeout_at(deadline, handshake.writer.close()).await?.map(|()| None),
        Err(Failure::Connection(error)) => Err(error),
        Err(Failure::Statement(error) | Failure::Session(error)) => {
            // The login limiter logs a wrong password.
            if error.state != SqlState::INVALID_PASSWORD {
                tracing::warn!(%address, error = error.message, "rejected a client");
            }
            sleep(handshake.failure_delay).await;
            let reply = async {
                handshake.writer.send_error("FATAL", &error).await?;
                handshake.writer.close().await
            };
            timeout(STARTUP_TIMEOUT, reply).await?.map(|()| None)
        }
    }
}

struct Handshake<'a> {
    reader: MessageReader,
    writer: MessageWriter,
    server: &'a Server,
    /// Does not count toward [`STARTUP_TIMEOUT`].
    failure_delay: Duration,
}

impl Handshake<'_> {
    async fn open_session(
        &mut self,
        address: IpAddr,
        is_encrypted: bool,
    ) -> WireResult<Option<(Session, OwnedSemaphorePermit)>> {
        let startup = match self.reader.read_message().await? {
            Frontend::Startup(startup) => startup,
            Frontend::CancelRequest(request) => {
                if let Some(secret) = request.secret_key.as_i32() {
                    self.server.cancel_registry.cancel_statement((request.pid, secret));
                }
                return Ok(None);
            }
            _ => return Err(create_protocol_error("expected a startup message")),
        };
        self.reader.context.awaiting_frontend_startup = false;
        check_encryption(address, is_encrypted)?;
        let mut parameters = self.negotiate_version(startup)?;
        let user = truncate_name(&parameters.remove("user").unwrap_or_default()).to_owned();
        let mut session = self.authenticate_user(address, &user, is_encrypted).await?;
        self.reader.context.authentication_in_progress = false;

        check_database(parameters.remove("database"), &user)?;
        session.check_connection_limit()?;
        let permit = self.server.session_permits.clone().try_acquire_owned().map_err(|_| {
            let message =
                format!("too many connections: the limit is {}", self.server.max_connection_count);
            Error::new(SqlState::TOO_MANY_CONNECTIONS, message)
        })?;
        let mut settings = parse_options(&parameters.remove("options").unwrap_or_default())?;
        settings.extend(parameters);
        session.apply_startup_settings(&settings)?;
        Ok(Some((session, permit)))
    }

    /// Selects protocol 3.0 without extensions, and returns the other startup parameters.
    fn negotiate_version(&mut self, startup: Startup) -> WireResult<BTreeMap<String, String>> {
        let (extensions, parameters): (BTreeMap<_, _>, _) =
            startup.parameters.into_iter().partition(|(name, _)| name.starts_with("_pq_."));
        if startup.protocol_number_minor != 0 || !extensions.is_empty() {
            let message = NegotiateProtocolVersion::new(
                ProtocolVersion::PROTOCOL3_0.into(),
                extensions.into_keys().collect(),
            );
            self.writer.queue_message(Backend::NegotiateProtocolVersion(message))?;
        }
        Ok(parameters)
    }

    async fn authenticate_user(
        &mut self,
        address: IpAddr,
        user: &str,
        is_encrypted: bool,
    ) -> WireResult<Session> {
        let (mut authenticator, mut mechanisms) =
            (ScramServerAuth::new(), vec![SCRAM_SHA_256_METHOD.into()]);
        if is_encrypted {
            // Channel binding stops a relay between a node and a client that does not verify it.
            authenticator.configure_certificate(self.server.certificate_pem.as_bytes())?;
            mechanisms.insert(0, SCRAM_SHA_256_PLUS_METHOD.into());
        }
        let response = self
            .send_challenge(Authentication::SASL(mechanisms))
            .await?
            .into_sasl_initial_response()?;
        let client_first = response.data.unwrap_or_default();
        check_mechanism(&response.auth_method, &client_first)?;
        self.server.node.catalog.refresh_after_interruption().await;
        let verifier = self.server.node.get_verifier(user);
        let secret = ScramSecret::Verifier {
            salt: verifier.salt.clone(),
            iterations: verifier.iteration_count as usize,
            stored_key: verifier.stored_key.clone(),
            server_key: verifier.server_key.clone(),
        };
        let (server_first, exchange) = authenticator
            .on_client_first_message_with_secret(&client_first, secret)
            .map_err(|_| create_protocol_error("malformed SCRAM message"))?;
        let response =
            self.send_challenge(Authentication::SASLContinue(server_first.into())).await?;
        let server_final = exchange.on_client_final_message(&response.into_sasl_response()?.data);
        let result = self.server.login_limiter.check_login(address, user, server_final.is_ok());
        if let Err(failure) = result {
            self.failure_delay = failure.delay;
            return Err(failure.error.into());
        }
        self.writer.queue_message(Backend::Authentication(Authentication::SASLFinal(
            server_final?.into(),
        )))?;
        self.writer.queue_message(Backend::Authentication(Authentication::Ok))?;
        Ok(self.server.node.open_authenticated_session(user, verifier))
    }

    async fn send_challenge(
        &mut self,
        challenge: Authentication,
    ) -> WireResult<PasswordMessageFamily> {
        self.writer.queue_message(Backend::Authentication(challenge))?;
        self.writer.flush().await?;
        match self.reader.read_message().await? {
            Frontend::PasswordMessageFamily(response) => Ok(response),
            _ => Err(create_protocol_error("expected a SASL response")),
        }
    }
}

/// RFC 5802 uses the `-PLUS` mechanism exactly when the client's first message binds the channel.
fn check_mechanism(mechanism: &str, client_first: &[u8]) -> WireResult {
    let expected = if client_first.starts_with(b"p=") {
        SCRAM_SHA_256_PLUS_METHOD
    } else {
        SCRAM_SHA_256_METHOD
    };
    if mechanism == expected {
        return Ok(());
    }
    Err(create_protocol_error(format!(
        "expected the SASL mechanism {expected}, not \"{mechanism}\""
    )))
}

fn check_encryption(address: IpAddr, is_encrypted: bool) -> Result<()> {
    if is_encrypted || address.to_canonical().is_loopback() {
        return Ok(());
    }
    let message = format!("a connection from {address} must use TLS; connect with sslmode=require");
    Err(Error::new(SqlState::INVALID_AUTHORIZATION, message))
}

/// Clients send the user's name when they were given no database.
fn check_database(database: Option<String>, user: &str) -> Result<()> {
    match database {
        Some(name) if name != DATABASE_NAME && name != user => Err(Error::new(
            SqlState::UNDEFINED_DATABASE,
            format!("database \"{name}\" does not exist; the only database is \"{DATABASE_NAME}\""),
        )),
        _ => Ok(()),
    }
}

/// Parses `-c name=value` and `--name=value` arguments, in which a backslash escapes a space.
fn parse_options(options: &str) -> Result<Vec<(String, String)>> {
    // A startup parameter cannot contain NUL.
    let options = options.replace("\\ ", "\0");
    let parse_argument = |argument: &str| {
        let assignment =
            argument.strip_prefix("-c").or(argument.strip_prefix("--")).unwrap_or(argument);
        let (name, value) = assignment.split_once('=').ok_or_else(|| {
            Error::invalid_parameter(format!(
                "the connection option \"{argument}\" is not of the form -c name=value"
            ))
        })?;
        Ok((name.replace('-', "_"), value.replace('\0', " ")))
    };
    options.split_whitespace().filter(|&argument| argument != "-c").map(parse_argument).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_clients_may_omit_tls() {
        for (address, is_allowed) in
            [("127.0.0.1", true), ("::1", true), ("::ffff:127.0.0.1", true), ("192.0.2.1", false)]
        {
            assert_eq!(
                check_encryption(address.parse().unwrap(), false).is_ok(),
                is_allowed,
                "{address}"
            );
            assert_eq!(check_encryption(address.parse().unwrap(), true), Ok(()));
        }
    }

    #[test]
    fn options_accept_the_spellings_of_libpq() {
        let settings = parse_options(r"-c a=1 -cb=2  --c-d=x\ y").unwrap();
        assert_eq!(
            settings,
            [("a", "1"), ("b", "2"), ("c_d", "x y")]
                .map(|(name, value)| (name.into(), value.into()))
        );
        assert!(parse_options("-c a").is_err());
    }
}
