package dev.baton.common;

import java.nio.file.Path;

/** PEM files: a certificate chain, its unencrypted PKCS #8 key, and the authority to trust. */
public record TlsFiles(Path certificate, Path privateKey, Path caCertificate) {}
