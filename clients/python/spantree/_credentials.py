"""The token and the certificate authority. Thread-safe."""

import os
import pathlib
import ssl
from typing import Any


def _format_authorization(token: str | None) -> dict[str, str]:
    if not (token := (token or "").strip()):
        return {}
    if not token.isascii() or not token.isprintable():
        raise ValueError("token is not one line of ASCII text")
    return {"Authorization": f"Bearer {token}"}


class Credentials:
    def __init__(
        self, token: str | None, token_file: str | None, ca_file: str | None, uses_tls: bool
    ) -> None:
        self._token_file = os.path.abspath(token_file) if token_file and token is None else None
        self._arguments = token, self._token_file, ca_file and os.path.abspath(ca_file), uses_tls
        if self._token_file:
            token = pathlib.Path(self._token_file).read_text()
        elif token is None:
            token = os.environ.get("SPANTREE_TOKEN")
        self.headers = _format_authorization(token)
        self.tls_context = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        if self.tls_context:  # ca_file may be an intermediate CA.
            self.tls_context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle contains the token only if it was passed as `token`."""
        return Credentials, self._arguments

    def reload_token(self, refused_headers: dict[str, str]) -> bool:
        """Returns whether the token now differs from the refused one."""
        if self._token_file:
            try:
                token = pathlib.Path(self._token_file).read_text()
                self.headers = _format_authorization(token)
            except (OSError, ValueError):
                pass  # The file is being replaced. The next status 401 reads it again.
        return self.headers != refused_headers
