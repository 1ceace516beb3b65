"""Connections to nodes, with the credentials in the environment variables of `spantree`."""

import os
import ssl
from functools import cache
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from .tls_connection import TlsConnection


def set_credentials(ca_file: Path | None, token_file: Path | None) -> None:
    if ca_file:
        os.environ["SPANTREE_CA_FILE"] = str(ca_file)
        load_tls_context(str(ca_file))
    if token_file:
        os.environ["SPANTREE_TOKEN"] = token_file.read_text().strip()


@cache
def load_tls_context(ca_file: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


def get_authorization_headers() -> dict[str, str]:
    token = os.environ.get("SPANTREE_TOKEN")
    return {"Authorization": f"Bearer {token}"} if token else {}


def parse_endpoint(text: str) -> str:
    """Returns a URL with a scheme. Raises ValueError if it would expose the token."""
    default_scheme = "https" if os.environ.get("SPANTREE_CA_FILE") else "http"
    url = urlsplit(text if "//" in text else f"{default_scheme}://{text}")
    is_protected = url.scheme == "https" or url.hostname in ("localhost", "127.0.0.1", "::1")
    if get_authorization_headers() and not is_protected:
        raise ValueError(f"endpoint {text} would receive the token in clear text; use https://")
    return url.geturl()


def create_connection(endpoint: str, timeout_s: float) -> HTTPConnection:
    url = urlsplit(endpoint)
    if url.scheme != "https":
        return HTTPConnection(url.netloc, timeout=timeout_s)
    context = load_tls_context(os.environ.get("SPANTREE_CA_FILE"))
    return TlsConnection(url.netloc, timeout_s, context)
