import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDateTime;

/** Prints what test_jdbc.py checks. The arguments are the URL, the user and the password. */
public class JdbcClient {
    private static final String TABLE = "jdbc_readings";

    public static void main(String[] arguments) throws SQLException {
        try (var connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
            connection.setAutoCommit(false);
            loadTable(connection);
            printAggregates(connection);
            printFetchedRowCount(connection);
            var metadata = connection.getMetaData();
            printRows("table", metadata.getTables(null, "public", "jdbc%", new String[] {"TABLE"}),
                "TABLE_NAME", "TABLE_TYPE");
            printRows("column", metadata.getColumns(null, "public", TABLE, "%"),
                "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "IS_NULLABLE");
            printRows("key", metadata.getPrimaryKeys(null, "public", TABLE), "COLUMN_NAME");
            connection.createStatement().execute("CREATE TABLE jdbc_notes (reading BIGINT REFERENCES " + TABLE + ")");
            printRows("schema", metadata.getSchemas(), "TABLE_SCHEM");
            printRows("reference", metadata.getImportedKeys(null, "public", "jdbc_notes"),
                "FKCOLUMN_NAME", "PKTABLE_NAME", "PKCOLUMN_NAME");
            printRows("index", metadata.getIndexInfo(null, "public", TABLE, false, true), "INDEX_NAME", "COLUMN_NAME");
            printRows("type", metadata.getTypeInfo(), "TYPE_NAME", "DATA_TYPE");
        }
    }

    private static void loadTable(Connection connection) throws SQLException {
        connection.createStatement().execute("CREATE TABLE " + TABLE
            + " (id BIGINT PRIMARY KEY, kwh DECIMAL(12,3), taken_at TIMESTAMP, name VARCHAR(20))");
        var insert = connection.prepareStatement("INSERT INTO " + TABLE + " VALUES (?, ?, ?, ?)");
        for (int id = 0; id < 100; id++) {
            insert.setLong(1, id);
            insert.setBigDecimal(2, BigDecimal.valueOf(id, 3));
            insert.setTimestamp(3, Timestamp.valueOf("2024-02-29 12:00:00"));
            insert.setString(4, "meter " + id);
            insert.addBatch();
        }
        insert.executeBatch();
        connection.commit();
    }

    /** The driver switches to a named statement and binary results after five executions. */
    private static void printAggregates(Connection connection) throws SQLException {
        var query = connection.prepareStatement(
            "SELECT count(*), sum(kwh), max(taken_at), max(name) FROM " + TABLE + " WHERE id >= ?");
        for (int execution = 0; execution < 7; execution++) {
            query.setInt(1, -execution);
            var rows = query.executeQuery();
            rows.next();
            System.out.println(rows.getLong(1) + " " + rows.getBigDecimal(2) + " "
                + rows.getObject(3, LocalDateTime.class) + " " + rows.getString(4));
        }
    }

    private static void printFetchedRowCount(Connection connection) throws SQLException {
        var query = connection.createStatement();
        query.setFetchSize(30);
        int rowCount = 0;
        for (var rows = query.executeQuery("SELECT id FROM " + TABLE); rows.next(); ) {
            rowCount++;
        }
        System.out.println("fetched " + rowCount);
    }

    private static void printRows(String label, ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            var line = new StringBuilder(label);
            for (var column : columns) {
                line.append(' ').append(rows.getString(column));
            }
            System.out.println(line);
        }
    }
}
