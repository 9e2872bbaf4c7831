//! Checks the fields of a client's message against its length. `pgwire` reads an unterminated
//! string as empty, and ignores trailing bytes.

use bytes::Buf;

pub fn is_well_formed(message_type: u8, mut body: &[u8]) -> bool {
    skip_fields(message_type, &mut body).is_some() && body.is_empty()
}

fn skip_fields(message_type: u8, body: &mut &[u8]) -> Option<()> {
    match message_type {
        b'Q' => skip_string(body),
        b'P' => {
            skip_string(body)?;
            skip_string(body)?;
            skip_array(body, size_of::<u32>())
        }
        b'B' => {
            skip_string(body)?;
            skip_string(body)?;
            skip_array(body, size_of::<u16>())?;
            for _ in 0..body.try_get_u16().ok()? {
                let length = body.try_get_i32().ok()?;
                skip_bytes(body, if length == -1 { 0 } else { length.try_into().ok()? })?;
            }
            skip_array(body, size_of::<u16>())
        }
        b'C' | b'D' => {
            body.try_get_u8().ok().filter(|target| matches!(target, b'S' | b'P'))?;
            skip_string(body)
        }
        b'E' => {
            skip_string(body)?;
            skip_bytes(body, size_of::<i32>())
        }
        b'H' | b'S' => Some(()),
        _ => skip_bytes(body, body.len()),
    }
}

fn skip_string(body: &mut &[u8]) -> Option<()> {
    skip_bytes(body, body.iter().position(|&byte| byte == 0)? + 1)
}

fn skip_array(body: &mut &[u8], element_bytes: usize) -> Option<()> {
    let element_count = usize::from(body.try_get_u16().ok()?);
    skip_bytes(body, element_count * element_bytes)
}

fn skip_bytes(body: &mut &[u8], byte_count: usize) -> Option<()> {
    body.split_off(..byte_count).map(drop)
}
