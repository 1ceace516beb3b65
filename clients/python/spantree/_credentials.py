"""The token and the certificate authority. Thread-safe."""

import os
import pathlib
import ssl
from contextlib import suppress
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
        self._ca_file = os.path.abspath(ca_file) if ca_file else None
        self._arguments = token, self._token_file, self._ca_file, uses_tls
        if self._token_file:
            try:
                token = pathlib.Path(self._token_file).read_text()
            except OSError as error:  # It names the path, which may be a token passed by mistake.
                raise OSError(error.errno, f"cannot read token_file: {error.strerror}") from None
        elif token is None:
            token = os.environ.get("SPANTREE_TOKEN")
        self.headers = _format_authorization(token)
        # The content of ca_file, and the context that trusts it.
        self._authority: tuple[bytes | None, ssl.SSLContext | None] = None, None
        if uses_tls:
            self._update_authority()

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle contains the token only if it was passed as `token`."""
        return Credentials, self._arguments

    def load_tls_context(self) -> ssl.SSLContext | None:
        """Returns a context for the current content of ca_file, or else for its last valid one."""
        with suppress(OSError):
            self._update_authority()
        return self._authority[1]

    def reload_token(self, refused_headers: dict[str, str]) -> bool:
        """Returns whether the token now differs from the refused one."""
        if self._token_file:
            try:
                token = pathlib.Path(self._token_file).read_text()
                self.headers = _format_authorization(token)
            except (OSError, ValueError):
                pass  # The file is being replaced. The next status 401 reads it again.
        return self.headers != refused_headers

    def _update_authority(self) -> None:
        content = pathlib.Path(self._ca_file).read_bytes() if self._ca_file else b""
        if content != self._authority[0]:
            context = ssl.create_default_context(cafile=self._ca_file)
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # It may be an intermediate CA.
            self._authority = content, context
