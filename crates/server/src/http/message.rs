//! Reads a request without a body and writes its response. A connection carries one of each.

use std::io;

use http::{StatusCode, uri::Authority};
use tokio::io::{AsyncRead, AsyncReadExt};

const MAX_HEAD_BYTES: u64 = 32 << 10;
const MAX_HEADER_COUNT: usize = 100;

#[derive(Default)]
pub struct Request {
    pub method: String,
    /// Without the query string.
    pub path: String,
    pub query: String,
    pub host: Option<String>,
    pub authorization: Option<String>,
}

impl Request {
    /// Returns `None` if the request is malformed, incomplete or too large.
    pub async fn read_head(stream: impl AsyncRead + Unpin) -> io::Result<Option<Self>> {
        let (mut stream, mut head) = (stream.take(MAX_HEAD_BYTES), Vec::with_capacity(1024));
        while stream.read_buf(&mut head).await? > 0 {
            let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
            let mut parsed = httparse::Request::new(&mut headers);
            match parsed.parse(&head) {
                Ok(httparse::Status::Complete(_)) => return Ok(Self::from_parsed(&parsed)),
                Ok(httparse::Status::Partial) => {}
                Err(_) => break,
            }
        }
        Ok(None)
    }

    fn from_parsed(parsed: &httparse::Request) -> Option<Self> {
        let list_values = |name: &'static str| {
            let headers = parsed.headers.iter();
            let headers = headers.filter(move |header| header.name.eq_ignore_ascii_case(name));
            headers.map(|header| String::from_utf8_lossy(header.value).into_owned())
        };
        // RFC 9112, section 3.2: HTTP/1.1 requires one `Host`, and an absolute target overrides it.
        let host = match &Vec::from_iter(list_values("host"))[..] {
            [] if parsed.version == Some(0) => None,
            [host] => Some(host.parse::<Authority>().ok()?),
            _ => return None,
        };
        let target = parsed.path?.parse::<http::Uri>().ok()?;
        Some(Self {
            method: parsed.method?.to_owned(),
            path: target.path().to_owned(),
            query: target.query().unwrap_or_default().to_owned(),
            host: target.authority().or(host.as_ref()).map(Authority::to_string),
            authorization: list_values("authorization").next(),
        })
    }
}

pub struct Response {
    pub status: StatusCode,
    content_type: &'static str,
    body: String,
}

impl Response {
    pub fn new(content_type: &'static str, body: impl Into<String>) -> Self {
        Self { status: StatusCode::OK, content_type, body: body.into() }
    }

    pub fn from_status(status: StatusCode, message: &str) -> Self {
        Self { status, ..Self::new("text/plain", format!("{message}\n")) }
    }

    pub fn encode_message(&self, includes_body: bool) -> String {
        let challenge = match self.status {
            StatusCode::UNAUTHORIZED => "WWW-Authenticate: Basic realm=\"cutwise\"\r\n",
            _ => "",
        };
        format!(
            "HTTP/1.1 {}\r\n\
             Content-Type: {}; charset=utf-8\r\n\
             Content-Length: {}\r\n\
             Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n\
             X-Content-Type-Options: nosniff\r\n\
             Cache-Control: no-store\r\n\
             Connection: close\r\n\
             {challenge}\r\n{}",
            self.status,
            self.content_type,
            self.body.len(),
            if includes_body { &self.body } else { "" },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn http_1_1_requires_exactly_one_valid_host() {
        for (head, expected) in [
            ("GET / HTTP/1.1", None),
            ("GET / HTTP/1.1\r\nHost: a\r\nhost: a", None),
            ("GET / HTTP/1.1\r\nHost: a b", None),
            ("GET / HTTP/1.0", Some(None)),
            ("GET http://b/ HTTP/1.1\r\nHost: a", Some(Some("b".to_owned()))),
        ] {
            let request = Request::read_head(format!("{head}\r\n\r\n").as_bytes()).await.unwrap();
            assert_eq!(request.map(|request| request.host), expected, "{head}");
        }
    }

    #[tokio::test]
    async fn only_a_complete_head_within_the_limit_is_a_request() {
        let split_head = b"GET /metrics?x=1 HTTP/1.1\r\nHO".chain(&b"ST: localhost\r\n\r\n"[..]);
        let request = Request::read_head(split_head).await.unwrap().unwrap();
        assert_eq!((&*request.path, request.host.as_deref()), ("/metrics", Some("localhost")));
        let oversized = format!("GET /{} HTTP/1.1\r\n\r\n", "x".repeat(MAX_HEAD_BYTES as usize));
        for head in ["", "GET / HTTP/1.1\r\n", "\0\0\0\x08", &oversized] {
            assert!(Request::read_head(head.as_bytes()).await.unwrap().is_none());
        }
    }
}
