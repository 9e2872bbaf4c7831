//! Password verifiers.

use std::num::NonZeroU32;

use base64::prelude::{BASE64_STANDARD, Engine};
use cutwise_catalog::{CatalogSnapshot, ScramVerifier};
use cutwise_sql::RoleOptions;
use cutwise_types::{Error, Result};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use ring::{hmac, pbkdf2};
use stringprep::tables;

/// PostgreSQL's default, and the least that RFC 7677 recommends.
const ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// Bounds the work of checking an HTTP request's password.
const MAX_ITERATION_COUNT: u32 = 100_000;
const SALT_BYTES: usize = 16;

/// Derives the SCRAM-SHA-256 keys of `password`, with a salt from `user` and the random `seed`.
pub fn create_verifier(user: &str, password: &str, seed: u64) -> ScramVerifier {
    derive_keys(create_decoy_verifier(user, seed), password)
}

pub fn verify_password(verifier: &ScramVerifier, password: &str) -> bool {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &verifier.server_key);
    let expected = hmac::sign(&key, &verifier.stored_key);
    // Unlike a direct comparison of the keys, this takes constant time.
    hmac::verify(&key, &derive_keys(verifier.clone(), password).stored_key, expected.as_ref())
        .is_ok()
}

/// Returns `verifier` with the keys of `password`.
fn derive_keys(verifier: ScramVerifier, password: &str) -> ScramVerifier {
    // Like PostgreSQL, use a password as it is if SASLprep rejects it or removes all of it.
    let prepared = stringprep::saslprep(password).ok().filter(|prepared| !prepared.is_empty());
    let password = prepared.unwrap_or(password.into());
    let mut salted_password = [0; SHA256_OUTPUT_LEN];
    pbkdf2::derive(
        pbkdf2::PBKDF2_HMAC_SHA256,
        NonZeroU32::new(verifier.iteration_count).unwrap_or(ITERATION_COUNT),
        &verifier.salt,
        password.as_bytes(),
        &mut salted_password,
    );
    let key = hmac::Key::new(hmac::HMAC_SHA256, &salted_password);
    ScramVerifier {
        stored_key: digest(&SHA256, hmac::sign(&key, b"Client Key").as_ref()).as_ref().to_vec(),
        server_key: hmac::sign(&key, b"Server Key").as_ref().to_vec(),
        ..verifier
    }
}

/// Returns a secret that is equal on all nodes and across restarts. Otherwise the changing salt of
/// an unknown role would show that it does not exist.
pub(crate) fn derive_decoy_seed(genesis: &CatalogSnapshot) -> u64 {
    let key = genesis.roles.values().find_map(|role| role.verifier.server_key.first_chunk());
    key.map_or(0, |bytes| u64::from_le_bytes(*bytes))
}

/// Returns a verifier that no password matches. Its salt is stable, as that of a real role is.
pub(crate) fn create_decoy_verifier(user: &str, seed: u64) -> ScramVerifier {
    let hash = digest(&SHA256, &[&seed.to_le_bytes(), user.as_bytes()].concat());
    ScramVerifier {
        iteration_count: ITERATION_COUNT.get(),
        salt: hash.as_ref()[..SALT_BYTES].to_vec(),
        stored_key: vec![0; SHA256_OUTPUT_LEN],
        server_key: vec![0; SHA256_OUTPUT_LEN],
    }
}

/// Returns the verifier that `options` set, if any.
pub(crate) fn resolve_verifier(
    user: &str,
    options: &RoleOptions,
    seed: u64,
) -> Result<Option<ScramVerifier>> {
    let Some(password) = &options.password else { return Ok(None) };
    let password = password.as_deref().unwrap_or_default();
    let is_md5_digest =
        |digest: &str| digest.len() == 32 && digest.bytes().all(|byte| byte.is_ascii_hexdigit());
    // psql's `\password` sends a verifier, so that the server never sees the password.
    Ok(Some(if let Some(fields) = password.strip_prefix("SCRAM-SHA-256$") {
        parse_verifier(fields).ok_or_else(|| {
            Error::invalid_parameter(format!(
                "the SCRAM verifier is malformed, or has over {MAX_ITERATION_COUNT} iterations"
            ))
        })?
    } else if password.strip_prefix("md5").is_some_and(is_md5_digest) {
        return Err(Error::unsupported("an MD5 password hash"));
    } else if password.is_empty() {
        create_decoy_verifier(user, seed)
    } else if is_normalized_by_libpq(password) != stringprep::saslprep(password).is_ok() {
        return Err(Error::invalid_parameter(
            "the password has a Unicode character that clients normalize differently, so some of \
             them could not log in; choose another password",
        ));
    } else {
        create_verifier(user, password, seed)
    }))
}

/// libpq applies the checks of SASLprep before the normalization, and RFC 4013 after it.
fn is_normalized_by_libpq(password: &str) -> bool {
    const PROHIBITED_TABLES: [fn(char) -> bool; 9] = [
        tables::ascii_control_character,
        tables::non_ascii_control_character,
        tables::private_use,
        tables::non_character_code_point,
        tables::inappropriate_for_plain_text,
        tables::inappropriate_for_canonical_representation,
        tables::change_display_properties_or_deprecated,
        tables::tagging_character,
        tables::unassigned_code_point,
    ];
    let mut mapped = password.replace(tables::non_ascii_space_character, " ");
    mapped.retain(|character| !tables::commonly_mapped_to_nothing(character));
    let has_valid_direction = !mapped.contains(tables::bidi_r_or_al)
        || (!mapped.contains(tables::bidi_l)
            && mapped.starts_with(tables::bidi_r_or_al)
            && mapped.ends_with(tables::bidi_r_or_al));
    has_valid_direction && !PROHIBITED_TABLES.iter().any(|table| mapped.contains(table))
}

/// Returns the text that `PASSWORD` takes, or `None` if no password matches `verifier`.
pub(crate) fn format_verifier(verifier: &ScramVerifier) -> Option<String> {
    let ScramVerifier { iteration_count, salt, stored_key, server_key } = verifier;
    stored_key.iter().any(|&byte| byte != 0).then(|| {
        let [salt, stored_key, server_key] =
            [salt, stored_key, server_key].map(|bytes| BASE64_STANDARD.encode(bytes));
        format!("SCRAM-SHA-256${iteration_count}:{salt}${stored_key}:{server_key}")
    })
}

/// Parses `<iteration count>:<salt>$<stored key>:<server key>`, the format of RFC 5803.
fn parse_verifier(text: &str) -> Option<ScramVerifier> {
    let [iteration_count, salt, stored_key, server_key] =
        Vec::from_iter(text.split([':', '$'])).try_into().ok()?;
    let decode_key =
        |key| BASE64_STANDARD.decode(key).ok().filter(|key| key.len() == SHA256_OUTPUT_LEN);
    Some(ScramVerifier {
        iteration_count: iteration_count
            .parse()
            .ok()
            .filter(|count| (1..=MAX_ITERATION_COUNT).contains(count))?,
        salt: BASE64_STANDARD.decode(salt).ok()?,
        stored_key: decode_key(stored_key)?,
        server_key: decode_key(server_key)?,
    })
}
