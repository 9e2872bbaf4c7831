# Fences that delay only the writes that a query can read

Results follow.
