package io.nyala.external.iceberg;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.AuthorityFiles;
import io.nyala.external.store.ConnectionsFile;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.external.table.ExternalDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;

/**
 * Finds the current metadata of Iceberg tables for one statement, with one client per catalog. Only a refresh calls it, so queries
 * do not depend on a catalog. Its methods block. One thread at a time calls them, but any may close it, which ends their requests.
 */
public final class IcebergCatalogs implements AutoCloseable {
    private static final Map<String, String> DEFAULT_PROPERTIES = Map.of(
            "rest.client.connection-timeout-ms", "5000",
            "rest.client.socket-timeout-ms", "20000",
            "rest.client.max-retries", "2",
            "rest-metrics-reporting-enabled", "false",
            "token-refresh-enabled", "false");

    private final Supplier<ObjectStores> storeSupplier;
    private final Map<String, RESTSessionCatalog> catalogsByName = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    public IcebergCatalogs(Supplier<ObjectStores> storeSupplier) {
        this.storeSupplier = storeSupplier;
    }

    @Override
    public void close() {
        isClosed = true;
        catalogsByName.keySet().forEach(this::closeCatalog);
    }

    public List<String> listTables(ExternalDefinition definition) {
        return callCatalog(
                definition,
                catalog -> catalog.listTables(getNamespace(definition)).stream()
                        .map(TableIdentifier::name)
                        .toList());
    }

    /** Whether the catalog has the table of definition. Only its answer that there is no such table gives false. */
    public boolean hasTable(ExternalDefinition definition) {
        return callCatalog(definition, catalog -> {
            try {
                return catalog.loadTable(getIdentifier(definition)) != null;
            } catch (NoSuchTableException _) {
                return false;
            } catch (RestrictedTableException _) {
                return true;
            }
        });
    }

    TableMetadata loadMetadata(ExternalDefinition definition) {
        if (!definition.getText(ExternalDefinition.CATALOG).isEmpty()) {
            return callCatalog(
                    definition,
                    catalog -> ((BaseTable) catalog.loadTable(getIdentifier(definition)))
                            .operations()
                            .current());
        }
        ObjectStores stores = storeSupplier.get();
        String location = (definition.namesMetadataFile()
                        ? definition.getLocation()
                        : findHintedFile(stores, definition.getLocation()))
                .toString();
        return IcebergErrors.readMetadata(location, () -> TableMetadataParser.read(new StoreFileIo(stores), location));
    }

    /** In a table without a catalog, the file vN.metadata.json is the commit, and the hint may lag behind it. */
    private static ObjectUrl findHintedFile(ObjectStores stores, ObjectUrl directory) {
        ObjectUrl hintUrl = directory.resolvePath("metadata/version-hint.text");
        String hint = stores.findObject(hintUrl).isEmpty()
                ? ""
                : new String(StoreFileIo.readFile(stores, hintUrl), StandardCharsets.UTF_8).strip();
        Stream<Long> versions = hint.matches("\\d{1,18}")
                ? Stream.iterate(Long.parseLong(hint), version -> version + 1)
                : Stream.empty();
        return versions.map(
                        version -> stores.findObject(directory.resolvePath("metadata/v" + version + ".metadata.json"))
                                .or(() -> stores.findObject(
                                        directory.resolvePath("metadata/v" + version + ".gz.metadata.json"))))
                .takeWhile(Optional::isPresent)
                .map(file -> file.orElseThrow().url())
                .reduce((_, later) -> later)
                .orElseThrow(
                        () -> new NyalaException(
                                        SqlState.UNDEFINED_FILE,
                                        "\"" + hintUrl + "\" does not exist, or names no metadata file")
                                .withHint(
                                        "Only the table's catalog knows which metadata file is current. Name that file or the catalog."));
    }

    /** The errors omit the library's messages, which may name the endpoint or quote a token. */
    private <T> T callCatalog(ExternalDefinition definition, Function<Catalog, T> call) {
        String name = definition.getText(ExternalDefinition.CATALOG);
        try {
            if (catalogsByName.containsKey(name)) {
                try {
                    return call.apply(openCatalog(name));
                } catch (NotAuthorizedException _) {
                    // A long statement outlives its token.
                    closeCatalog(name);
                }
            }
            return call.apply(openCatalog(name));
        } catch (NoSuchNamespaceException | NoSuchTableException e) {
            throw new NyalaException(
                    SqlState.UNDEFINED_OBJECT,
                    "Iceberg catalog \"%s\" has no %snamespace \"%s\""
                            .formatted(
                                    name,
                                    e instanceof NoSuchTableException
                                            ? "table \"" + definition.getText(ExternalDefinition.TABLE) + "\" in "
                                            : "",
                                    definition.getText(ExternalDefinition.NAMESPACE)));
        } catch (RuntimeException e) {
            IcebergErrors.throwKnownCause(e);
            throw new NyalaException(
                    SqlState.SYSTEM_ERROR,
                    "the request to Iceberg catalog \"" + name + "\" failed"
                            + (AuthorityFiles.isCertificateFailure(e)
                                    ? ": " + AuthorityFiles.describeFailure("catalog." + name + ".")
                                    : " with "
                                            + Objects.requireNonNullElse(e.getCause(), e)
                                                    .getClass()
                                                    .getSimpleName()));
        } finally {
            if (isClosed) {
                closeCatalog(name);
            }
        }
    }

    private Catalog openCatalog(String name) {
        RESTSessionCatalog catalog = catalogsByName.get(name);
        if (catalog == null) {
            catalog = createCatalog(name);
            catalogsByName.put(name, catalog);
        }
        return catalog.asCatalog(SessionCatalog.SessionContext.createEmpty());
    }

    private RESTSessionCatalog createCatalog(String name) {
        ObjectStores stores = storeSupplier.get();
        String keyPrefix = "catalog." + name + ".";
        Map<String, String> properties = new HashMap<>(DEFAULT_PROPERTIES);
        properties.putAll(stores.getConnections().readSection(keyPrefix));
        if (!properties.containsKey("uri")) {
            throw ConnectionsFile.createMissingKeyError(keyPrefix + "uri");
        } else if (properties.containsKey(AuthorityFiles.KEY)) {
            properties.put(CatalogAuthority.PROPERTY, CatalogAuthority.class.getName());
        }
        UnaryOperator<HTTPRequest> signer = RequestSigner.createSigner(keyPrefix, properties);
        RESTSessionCatalog catalog = new RESTSessionCatalog(
                config -> new CatalogClient(
                        HTTPClient.builder(config)
                                .uri(config.get("uri"))
                                .withHeaders(RESTUtil.configHeaders(config))
                                .build(),
                        config.getOrDefault(
                                RESTCatalogProperties.SCAN_PLANNING_MODE, CatalogClient.CLIENT_PLANNING_MODE),
                        signer,
                        this::checkOpen),
                (_, _) -> new StoreFileIo(stores));
        try {
            catalog.initialize(name, RequestSigner.removeSigningType(properties));
        } catch (RuntimeException e) {
            closeClient(catalog);
            throw e;
        }
        return catalog;
    }

    private void checkOpen() {
        if (isClosed) {
            throw new CancellationException("the statement has ended");
        }
    }

    private void closeCatalog(String name) {
        Optional.ofNullable(catalogsByName.remove(name)).ifPresent(IcebergCatalogs::closeClient);
    }

    private static void closeClient(RESTSessionCatalog catalog) {
        try {
            catalog.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static TableIdentifier getIdentifier(ExternalDefinition definition) {
        return TableIdentifier.of(getNamespace(definition), definition.getText(ExternalDefinition.TABLE));
    }

    private static Namespace getNamespace(ExternalDefinition definition) {
        return Namespace.of(definition.getText(ExternalDefinition.NAMESPACE).split("\\.", -1));
    }
}
