"""Converts integer arrays to Arrow columns."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from mesh import Booleans, Integers

HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)


def build_decimals(
    units: Integers, scale: int, is_valid: Booleans | None = None
) -> pa.Array:
    """`units` are non-negative multiples of 10 ** -scale."""
    words = np.zeros((len(units), 2), np.int64)
    words[:, 0] = units
    validity = (
        None
        if is_valid is None
        else pa.py_buffer(np.packbits(is_valid, bitorder="little"))
    )
    return pa.Array.from_buffers(
        pa.decimal128(9, scale), len(units), [validity, pa.py_buffer(words)]
    )


def build_labels(indexes: Integers, labels: Sequence[str] | pa.Array) -> pa.Array:
    """An index beyond `labels` is NULL."""
    return pa.DictionaryArray.from_arrays(
        pa.array(indexes.astype(np.int32), mask=indexes >= len(labels)), labels
    )


def format_hexadecimal(template: str, words: Sequence[Integers]) -> pa.Array:
    """Replaces each x of `template` with a digit. Each of `words` supplies 16, its lowest first."""
    text = np.tile(np.frombuffer(template.encode(), np.uint8), (len(words[0]), 1))
    offsets = [offset for offset, character in enumerate(template) if character == "x"]
    for index, offset in enumerate(reversed(offsets)):
        text[:, offset] = HEX_DIGITS[words[index // 16] >> 4 * (index % 16) & 15]
    ends = np.arange(len(text) + 1, dtype=np.int32) * len(template)
    return pa.StringArray.from_buffers(
        len(text), pa.py_buffer(ends), pa.py_buffer(text)
    )
