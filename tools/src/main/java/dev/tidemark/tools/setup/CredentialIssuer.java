package dev.tidemark.tools.setup;

import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.access.ApiKeys;
import dev.tidemark.transport.tls.CertificateAuthority;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Adds certificates and API keys to a cluster's directory.
 *
 * @param onWritten is told each file that was written
 */
public record CredentialIssuer(SecurityDirectory directory, String clusterId, Consumer<Path> onWritten) {
    /** Creates the certificate authority, and one API key for each role, unless they exist. */
    public void initializeDirectory() throws IOException {
        if (Files.notExists(directory.getCaCertificateFile())) {
            CertificateAuthority.openAuthority(directory, clusterId);
            onWritten.accept(directory.getCaKeyFile());
            onWritten.accept(directory.getCaCertificateFile());
        }
        if (Files.notExists(directory.getApiKeyHashFile())) {
            for (Access role : Access.values()) {
                issueApiKey(role.toString(), role);
            }
        }
        // A file of release 0.4.0 lacks the lines by which a gateway recognizes an unfinished copy.
        Path hashFile = directory.getApiKeyHashFile();
        String currentText = Files.readString(hashFile);
        if (!ApiKeys.formatFile(currentText, "").equals(currentText)) {
            KeyFileEditor.editFile(hashFile, text -> ApiKeys.formatFile(text, ""));
            onWritten.accept(hashFile);
        }
    }

    public boolean hasCertificate(String nodeName) {
        return Files.exists(directory.getNodeFile(nodeName));
    }

    /** Replaces any certificate that the node has. */
    public void issueCertificate(String nodeName, List<String> hosts) throws IOException {
        CertificateAuthority.openAuthority(directory, clusterId)
                .issueCertificate(nodeName, hosts, CertificateAuthority.NODE_VALIDITY);
        onWritten.accept(directory.getNodeFile(nodeName));
    }

    /** Throws {@link IllegalArgumentException} if there is a key named {@code name}. */
    public void issueApiKey(String name, Access role) throws IOException {
        Path hashFile = directory.getApiKeyHashFile();
        Path keyFile = directory.getApiKeyFile(name);
        boolean hashFileExists = Files.exists(hashFile);
        if (hashFileExists && ApiKeys.readFile(hashFile).listNames().contains(name)) {
            throw new IllegalArgumentException(hashFile + " already has an API key named [" + name + "]");
        }
        if (Files.exists(keyFile)) {
            throw new IllegalArgumentException(keyFile + " already exists; delete it, or choose another name");
        }
        String key = ApiKeys.generateKey();
        CertificateAuthority.writeSecret(keyFile, key + "\n");
        KeyFileEditor.editFile(hashFile, text -> ApiKeys.formatFile(text, ApiKeys.formatLine(name, role, key)));
        onWritten.accept(keyFile);
        onWritten.accept(hashFile);
    }
}
