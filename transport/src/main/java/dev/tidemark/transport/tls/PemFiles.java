package dev.tidemark.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and encodes certificates and private keys. Every error names the file. */
public final class PemFiles {
    static final String CERTIFICATE = "CERTIFICATE";
    static final String PRIVATE_KEY = "PRIVATE KEY";

    private PemFiles() {}

    /** Returns at least one certificate. */
    public static List<X509Certificate> readCertificates(Path file) {
        try {
            CertificateFactory factory = CertificateFactory.getInstance("X.509");
            List<X509Certificate> certificates = new ArrayList<>();
            for (byte[] block : readBlocks(file, CERTIFICATE)) {
                certificates.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
            }
            return List.copyOf(certificates);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " has a malformed certificate: " + e.getMessage(), e);
        }
    }

    /** Reads the unencrypted PKCS #8 key that belongs to {@code certificate}. */
    static PrivateKey readPrivateKey(Path file, X509Certificate certificate) {
        try {
            return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(
                            readBlocks(file, PRIVATE_KEY).getFirst()));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " has a malformed private key: " + e.getMessage(), e);
        }
    }

    static String encodeBlock(String label, byte[] content) {
        String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n";
    }

    private static List<byte[]> readBlocks(Path file, String label) {
        List<byte[]> blocks;
        try {
            blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
                    .matcher(Files.readString(file, ISO_8859_1))
                    .results()
                    .map(match -> Base64.getMimeDecoder().decode(match.group(1)))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot read " + file + ": " + e.getClass().getSimpleName(), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " has a malformed " + label + " block", e);
        }
        if (blocks.isEmpty()) {
            throw new IllegalArgumentException(file + " has no block that starts with -----BEGIN " + label + "-----");
        }
        return blocks;
    }
}
