"""A little protobuf, and a gRPC relay with a node's own certificate. Needs `pip install grpcio`."""

import re
from concurrent.futures import ThreadPoolExecutor

import grpc

from lib import *


def varint(number):
    out = b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def encode(fields):
    return b"".join(
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in fields
    )


def decode(data):
    fields, at = [], 0

    def take():
        nonlocal at
        number = shift = 0
        while True:
            number, shift, at = number | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                return number

    while at < len(data):
        key, value = take(), take()
        if key & 7 == 2:
            value, at = data[at : at + value], at + value
        fields.append((key >> 3, value))
    return fields


def address(node):
    return re.search("@(.*)/", node["url"])[1]


def keys(c, node):
    return [
        (c.dir / "keys" / node["name"] / name).read_bytes()
        for name in ("authority.crt", "tls.key", "tls.crt")
    ]


def channel(c, node, caller=None):
    trust = grpc.ssl_channel_credentials(*(keys(c, caller) if caller else keys(c, node)[:1]))
    return grpc.secure_channel(
        address(node),
        trust,
        [
            ("grpc.ssl_target_name_override", f"{node['role']}.veil.internal"),
            ("grpc.enable_http_proxy", 0),
        ],
    )


def serve(c, node, handle):
    """Answers every call with handle(method, requests, context), under `node`'s certificate. Returns its URL too."""

    class Handler(grpc.GenericRpcHandler):
        def service(self, call):
            return grpc.stream_stream_rpc_method_handler(
                lambda requests, context: handle(call.method, requests, context)
            )

    server, (_, key, certificate) = grpc.server(ThreadPoolExecutor(32), [Handler()]), keys(c, node)
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([(key, certificate)]))
    server.start()
    return server, node["url"].replace(address(node), f"127.0.0.1:{port}")
