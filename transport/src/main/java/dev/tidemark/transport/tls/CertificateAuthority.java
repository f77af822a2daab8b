package dev.tidemark.transport.tls;

import dev.tidemark.core.runtime.FileDisk;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues the P-256 certificates of one cluster into its {@link SecurityDirectory}. */
public final class CertificateAuthority {
    /** The longest validity that Apple's systems accept for a server certificate, less the backdating. */
    public static final Duration NODE_VALIDITY = Duration.ofDays(824);

    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private final SecurityDirectory directory;
    private final X509Certificate certificate;
    private final PrivateKey privateKey;

    private CertificateAuthority(SecurityDirectory directory) {
        this.directory = directory;
        certificate =
                PemFiles.readCertificates(directory.getCaCertificateFile()).getFirst();
        privateKey = PemFiles.readPrivateKey(directory.getCaKeyFile(), certificate);
    }

    /** Opens the directory's authority, after creating it if the directory has no trace of one. */
    public static CertificateAuthority openAuthority(SecurityDirectory directory, String clusterId) throws IOException {
        List<Path> files = List.of(directory.getCaCertificateFile(), directory.getCaKeyFile());
        if (files.stream().allMatch(Files::notExists) && Files.notExists(directory.getNodeDirectory())) {
            createAuthority(directory, clusterId);
        }
        for (Path file : files) {
            if (Files.notExists(file)) {
                throw new IllegalArgumentException(directory.root() + " has certificates, but " + file
                        + " does not exist. Issue certificates in the directory in which the cluster was initialized.");
            }
        }
        return new CertificateAuthority(directory);
    }

    private static void createAuthority(SecurityDirectory directory, String clusterId) throws IOException {
        try {
            KeyPair keys = generateKeyPair();
            X500Principal name = new X500Principal("CN=Tidemark CA, O=" + clusterId);
            X509v3CertificateBuilder builder = startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            byte[] encoded = signCertificate(builder, keys.getPrivate()).getEncoded();
            writeSecret(
                    directory.getCaKeyFile(),
                    PemFiles.encodeBlock(PemFiles.PRIVATE_KEY, keys.getPrivate().getEncoded()));
            Files.writeString(directory.getCaCertificateFile(), PemFiles.encodeBlock(PemFiles.CERTIFICATE, encoded));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create a certificate authority: " + e.getMessage(), e);
        }
    }

    /** Writes a new key and certificate for {@code nodeName}. One that it replaces passes on its host names. */
    public void issueCertificate(String nodeName, Collection<String> hosts, Duration validity) throws IOException {
        Path file = directory.getNodeFile(nodeName);
        try {
            Set<String> allHosts = new LinkedHashSet<>(hosts);
            if (Files.exists(file)) {
                Collection<List<?>> names =
                        PemFiles.readCertificates(file).getFirst().getSubjectAlternativeNames();
                Objects.requireNonNullElse(names, List.<List<?>>of())
                        .forEach(name -> allHosts.add(name.get(1).toString()));
            }
            KeyPair keys = generateKeyPair();
            X509Certificate issued = signCertificate(describeNode(nodeName, allHosts, keys, validity), privateKey);
            if (!NodeCertificate.isIssuedBy(issued, certificate)) {
                throw new IllegalArgumentException(directory.getCaKeyFile()
                        + " is not the key of the first certificate in " + directory.getCaCertificateFile());
            }
            writeSecret(
                    file,
                    PemFiles.encodeBlock(PemFiles.CERTIFICATE, issued.getEncoded())
                            + PemFiles.encodeBlock(
                                    PemFiles.PRIVATE_KEY, keys.getPrivate().getEncoded()));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue " + file + ": " + e.getMessage(), e);
        }
    }

    /** Atomically creates or replaces {@code file}, which only its owner can read at any moment. */
    public static void writeSecret(Path file, String content) throws IOException {
        Path parent = Files.createDirectories(
                file.resolveSibling("").toAbsolutePath(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path temporaryFile = Files.createTempFile(
                parent,
                ".",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileDisk.syncDirectory(parent);
    }

    private X509v3CertificateBuilder describeNode(String nodeName, Set<String> hosts, KeyPair keys, Duration validity)
            throws GeneralSecurityException, IOException {
        GeneralName[] names = hosts.stream()
                .map(host -> new GeneralName(
                        NetUtil.createByteArrayFromIpAddressString(host) == null
                                ? GeneralName.dNSName
                                : GeneralName.iPAddress,
                        host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X500Principal subject = new X500Principal("CN=" + nodeName);
        return startCertificate(certificate.getSubjectX500Principal(), subject, keys.getPublic(), validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Principal issuer, X500Principal subject, PublicKey key, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
