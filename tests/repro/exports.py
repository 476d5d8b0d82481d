"""Reading a ledger export."""


def chain_of(file):
    """Its bytes up to the end of the last block. A later export of the same chain starts with them."""
    export, at = file.read_bytes(), 9
    # An empty frame ends the file, and a frame with a hash starts the refusals.
    while (length := int.from_bytes(export[at : at + 4], "little")) not in (0, 32):
        at += 4 + length
    return export[:at]
