package io.nyala.coordinator.system;

import static io.nyala.coordinator.system.SystemTable.ofEmpty;

import java.util.List;
import java.util.stream.Stream;

/** The relations of pg_catalog for kinds of objects that cannot be created here. Clients join them regardless. */
final class PgEmptyTables {
    private PgEmptyTables() {}

    static List<SystemTable<?>> defineTables() {
        return Stream.of(defineTableParts(), defineOtherObjects(), defineDumpedObjects())
                .flatMap(List::stream)
                .toList();
    }

    private static List<SystemTable<?>> defineTableParts() {
        return List.of(
                ofEmpty("pg_attrdef", "oid adrelid oid, adnum int2, adbin text"),
                ConstraintTables.defineConstraint(),
                CatalogIndex.defineIndex(),
                CatalogIndex.defineIndexesView(),
                ofEmpty("pg_inherits", "inhrelid inhparent oid, inhseqno int4, inhdetachpending bool"),
                ofEmpty(
                        "pg_partitioned_table",
                        "partrelid partdefid oid, partstrat char, partnatts int2, partattrs int2[], partclass oid[], partexprs text"),
                // These two have rows. They keep their position, which determines their OID.
                PgPolicyTables.definePolicy(),
                PgPolicyTables.definePoliciesView(),
                ofEmpty(
                        "pg_statistic_ext",
                        "oid stxrelid stxnamespace stxowner oid, stxname name, stxstattarget int4, stxkeys int2[], stxkind char[]"),
                ofEmpty(
                        "pg_stats",
                        "schemaname tablename attname name, inherited bool, null_frac n_distinct correlation float4, avg_width int4"),
                ofEmpty("pg_rules", "schemaname tablename rulename name, definition text"),
                ofEmpty(
                        "pg_trigger",
                        "oid tgrelid tgparentid tgfoid tgconstrrelid tgconstrindid tgconstraint oid, tgname name, "
                                + "tgtype tgnargs int2, tgenabled char, tgisinternal tgdeferrable tginitdeferred bool, tgattr int2[], tgqual text"));
    }

    private static List<SystemTable<?>> defineOtherObjects() {
        return List.of(
                ofEmpty("pg_aggregate", "aggfnoid aggtransfn aggfinalfn regproc, aggkind char, aggtranstype oid"),
                CatalogRoutine.defineLanguages(),
                ofEmpty("pg_cast", "oid castsource casttarget castfunc oid, castcontext castmethod char"),
                ofEmpty(
                        "pg_operator",
                        "oid oprnamespace oprowner oprleft oprright oprresult oid, oprname name, oprkind char, oprcode regproc"),
                ofEmpty(
                        "pg_opclass",
                        "oid opcmethod opcnamespace opcowner opcfamily opckeytype opcintype oid, opcname name, opcdefault bool"),
                ofEmpty("pg_enum", "oid enumtypid oid, enumsortorder float4, enumlabel name"),
                ofEmpty("pg_range", "rngtypid rngsubtype rngmultitypid rngcollation oid"),
                ofEmpty(
                        "pg_conversion",
                        "oid connamespace conowner oid, conname name, conforencoding contoencoding int4, conproc regproc, condefault bool"),
                ofEmpty(
                        "pg_sequence",
                        "seqrelid seqtypid oid, seqstart seqincrement seqmax seqmin seqcache int8, seqcycle bool"),
                ofEmpty(
                        "pg_sequences",
                        "schemaname sequencename sequenceowner name, start_value min_value max_value increment_by last_value int8"),
                PgRelationTables.defineMaterializedViewsView(),
                ofEmpty("pg_available_extensions", "name name, default_version installed_version comment text"),
                ofEmpty(
                        "pg_event_trigger",
                        "oid evtowner evtfoid oid, evtname evtevent name, evtenabled char, evttags text[]"),
                ofEmpty(
                        "pg_foreign_data_wrapper",
                        "oid fdwowner fdwhandler fdwvalidator oid, fdwname name, fdwacl fdwoptions text[]"),
                ofEmpty(
                        "pg_foreign_server",
                        "oid srvowner srvfdw oid, srvname name, srvtype srvversion text, srvacl srvoptions text[]"),
                ofEmpty("pg_foreign_table", "ftrelid ftserver oid, ftoptions text[]"),
                ofEmpty(
                        "pg_publication",
                        "oid pubowner oid, pubname name, puballtables pubinsert pubupdate pubdelete pubtruncate pubviaroot bool"),
                ofEmpty("pg_publication_namespace", "oid pnpubid pnnspid oid"),
                ofEmpty("pg_publication_rel", "oid prpubid prrelid oid, prqual text, prattrs int2[]"),
                ofEmpty("pg_locks", "locktype mode text, database relation oid, pid int4, granted bool"));
    }

    private static List<SystemTable<?>> defineDumpedObjects() {
        return List.of(
                ofEmpty("pg_init_privs", "objoid classoid oid, objsubid int4, privtype char, initprivs text[]"),
                ofEmpty(
                        "pg_seclabels",
                        "objoid classoid oid, objsubid int4, objtype text, objnamespace oid, objname provider label text"),
                ofEmpty("pg_parameter_acl", "oid oid, parname text, paracl text[]"),
                ofEmpty("pg_user_mappings", "umid srvid umuser oid, srvname usename name, umoptions text[]"),
                ofEmpty("pg_shseclabel", "objoid classoid oid, provider label text"),
                ofEmpty("pg_transform", "oid trftype trflang oid, trffromsql trftosql regproc"),
                ofEmpty("pg_opfamily", "oid opfmethod opfnamespace opfowner oid, opfname name"),
                ofEmpty(
                        "pg_amop",
                        "oid amopfamily amoplefttype amoprighttype amopopr amopmethod amopsortfamily oid, amopstrategy int2, amoppurpose char"),
                ofEmpty(
                        "pg_amproc",
                        "oid amprocfamily amproclefttype amprocrighttype oid, amprocnum int2, amproc regproc"),
                ofEmpty(
                        "pg_ts_parser",
                        "oid prsnamespace oid, prsname name, prsstart prstoken prsend prsheadline prslextype regproc"),
                ofEmpty("pg_ts_template", "oid tmplnamespace oid, tmplname name, tmplinit tmpllexize regproc"),
                ofEmpty(
                        "pg_ts_dict",
                        "oid dictnamespace dictowner dicttemplate oid, dictname name, dictinitoption text"),
                ofEmpty("pg_ts_config", "oid cfgnamespace cfgowner cfgparser oid, cfgname name"),
                ofEmpty("pg_largeobject_metadata", "oid lomowner oid, lomacl text[]"),
                ofEmpty(
                        "pg_subscription",
                        "oid subdbid subowner oid, subname subslotname name, subenabled subbinary substream subdisableonerr bool, "
                                + "subtwophasestate char, subconninfo subsynccommit subskiplsn text, subpublications text[]"));
    }
}
