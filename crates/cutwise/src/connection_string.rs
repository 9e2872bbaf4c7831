//! Connection strings, with libpq's options for verifying a server, which `tokio-postgres` lacks.

use std::path::PathBuf;

use anyhow::Result;
use regex::Regex;
use tokio_postgres::Config;

const URL_PARAMETER: &str = "([^&=]*)=([^&]*)&?";
const KEYWORD_PARAMETER: &str = r"(?s)([^\s=]+)\s*=\s*('(?:\\.|[^'\\])*'|(?:\\.|\S)+)";

pub struct ConnectionString {
    pub config: Config,
    /// The value of `sslrootcert`.
    pub ca_file: Option<PathBuf>,
    /// The value of `sslcrl`.
    pub revocation_file: Option<PathBuf>,
    /// Whether `sslmode` is `verify-ca` or `verify-full`.
    pub requires_verification: bool,
}

impl ConnectionString {
    pub fn parse(text: &str) -> Result<Self> {
        let is_url = ["postgresql://", "postgres://"].iter().any(|scheme| text.starts_with(scheme));
        let (pattern, empty_prefix, start) = if is_url {
            let host_start = text.find('@').unwrap_or(0);
            let query_start = text[host_start..].find('?').map(|index| host_start + index + 1);
            (URL_PARAMETER, "postgresql://?", query_start.unwrap_or(text.len()))
        } else {
            (KEYWORD_PARAMETER, "", 0)
        };
        // The library removes the quotes and escapes from the value of a parameter that it knows.
        let decode_value = |value: &str| -> Result<String> {
            let config: Config = format!("{empty_prefix}options={value}").parse()?;
            Ok(config.get_options().unwrap_or_default().to_owned())
        };
        let (mut ca_file, mut revocation_file, mut requires_verification) = (None, None, false);
        let (mut remainder, mut copied_end) = (String::new(), 0);
        for parameter in Regex::new(pattern)?.captures_iter(&text[start..]) {
            match parameter.extract().1 {
                ["sslrootcert", value] => ca_file = Some(decode_value(value)?.into()),
                ["sslcrl", value] => revocation_file = Some(decode_value(value)?.into()),
                ["sslmode", value]
                    if ["verify-ca", "verify-full"].contains(&&*decode_value(value)?) =>
                {
                    requires_verification = true;
                }
                _ => continue,
            }
            remainder += &text[copied_end..start + parameter.get_match().start()];
            copied_end = start + parameter.get_match().end();
        }
        Ok(Self {
            config: (remainder + &text[copied_end..]).parse()?,
            ca_file,
            revocation_file,
            requires_verification,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verification_options_are_read_in_both_syntaxes_but_not_from_a_password() {
        for text in [
            "postgresql://user:a?sslrootcert=b@node?sslmode=verify-full&port=7&sslrootcert=my%20ca.pem",
            r"sslmode = 'verify-ca' password='a?sslrootcert=b' sslrootcert=my\ ca.pem port=7",
        ] {
            let parsed = ConnectionString::parse(text).unwrap();
            assert!(parsed.requires_verification && parsed.config.get_ports().contains(&7));
            assert_eq!(parsed.ca_file, Some("my ca.pem".into()));
            assert_eq!(parsed.config.get_password().unwrap(), b"a?sslrootcert=b");
        }
    }
}
