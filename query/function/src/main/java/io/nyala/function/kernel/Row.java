package io.nyala.function.kernel;

import static java.util.Objects.requireNonNull;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.text.ValueText;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The arguments of a call for one row. A getter other than findValue requires that its argument is not NULL. */
public final class Row {
    /** A function may decode an argument to UTF-16 or to code points, and build a result of the same size. */
    private static final int SCRATCH_BYTES_PER_COPIED_BYTE = 6;

    private final CallSite site;
    private final DataType[] types;
    private final @Nullable Object[] literals;
    /** The arguments of the current row that have been read. */
    private final @Nullable Object[] boxedValues;

    private FlatVector[] vectors = new FlatVector[0];
    private int rowIndex;
    private boolean hasBoxedValues;
    private long copiedBytes;
    private @Nullable Object cachedKey;
    private @Nullable Object cachedSecondKey;
    private @Nullable Object cachedValue;

    public Row(CallSite site) {
        this.site = site;
        types = CallSite.getTypes(site.arguments()).toArray(new DataType[0]);
        literals = new Object[types.length];
        boxedValues = new Object[types.length];
        for (int index = 0; index < types.length; index++) {
            literals[index] = site.findLiteral(index);
        }
    }

    public int getCount() {
        return types.length;
    }

    public DataType getType(int argumentIndex) {
        return types[argumentIndex];
    }

    public DataType getResultType() {
        return site.resultType();
    }

    public EvaluationContext getContext() {
        return site.context();
    }

    public TimeZone getSessionZone() {
        return TimeZone.of(site.context().zone());
    }

    /** Returns the session's zone for a timestamptz argument, and UTC for any other. */
    public TimeZone getZone(int argumentIndex) {
        return site.getZone(argumentIndex);
    }

    /** Returns null for NULL, and for an optional argument that is absent. */
    public @Nullable Object findValue(int argumentIndex) {
        if (argumentIndex >= types.length) {
            return null;
        }
        if (literals[argumentIndex] != null) {
            return literals[argumentIndex];
        }
        if (boxedValues[argumentIndex] == null) {
            reserveCopy(argumentIndex);
            hasBoxedValues = true;
            boxedValues[argumentIndex] = vectors[argumentIndex].getValue(types[argumentIndex], rowIndex);
        }
        return boxedValues[argumentIndex];
    }

    public boolean isNull(int argumentIndex) {
        return vectors[argumentIndex].isNull(rowIndex);
    }

    /** Returns all arguments, with null for NULL. */
    public List<Object> getValues() {
        List<Object> values = new ArrayList<>(types.length);
        for (int index = 0; index < types.length; index++) {
            values.add(findValue(index));
        }
        return values;
    }

    public Object getValue(int argumentIndex) {
        return requireNonNull(findValue(argumentIndex));
    }

    public long getLong(int argumentIndex) {
        return ((LongVector) vectors[argumentIndex]).values()[rowIndex];
    }

    public int getInt(int argumentIndex) {
        return (int) getLong(argumentIndex);
    }

    public int getInt(int argumentIndex, int defaultValue) {
        return argumentIndex < types.length ? getInt(argumentIndex) : defaultValue;
    }

    public boolean getBoolean(int argumentIndex) {
        return getLong(argumentIndex) != 0;
    }

    public double getDouble(int argumentIndex) {
        return ((DoubleVector) vectors[argumentIndex]).values()[rowIndex];
    }

    public String getString(int argumentIndex) {
        return (String) getValue(argumentIndex);
    }

    public String getString(int argumentIndex, String defaultValue) {
        return argumentIndex < types.length ? getString(argumentIndex) : defaultValue;
    }

    /** Returns the text output of an argument of any type. */
    public String formatValue(int argumentIndex) {
        return ValueText.formatValue(types[argumentIndex], getValue(argumentIndex), site.context());
    }

    /** Returns a copy of the bytes of a text or bytea argument. */
    public byte[] getBytes(int argumentIndex) {
        reserveCopy(argumentIndex);
        return Arrays.copyOfRange(getData(argumentIndex), getStart(argumentIndex), getEnd(argumentIndex));
    }

    /** Returns the array that holds a text or bytea argument from getStart to getEnd. Do not modify it. */
    public byte[] getData(int argumentIndex) {
        return ((BytesVector) vectors[argumentIndex]).data();
    }

    public int getStart(int argumentIndex) {
        return ((BytesVector) vectors[argumentIndex]).starts()[rowIndex];
    }

    public int getLength(int argumentIndex) {
        return ((BytesVector) vectors[argumentIndex]).lengths()[rowIndex];
    }

    public int getEnd(int argumentIndex) {
        return getStart(argumentIndex) + getLength(argumentIndex);
    }

    public BigDecimal getNumeric(int argumentIndex) {
        return (BigDecimal) getValue(argumentIndex);
    }

    public Interval getInterval(int argumentIndex) {
        return (Interval) ((ObjectVector) vectors[argumentIndex]).values()[rowIndex];
    }

    /** Returns the length of an array or map argument without boxing it. */
    public int getElementCount(int argumentIndex) {
        return ((ListVector) vectors[argumentIndex]).lengths()[rowIndex];
    }

    public List<?> getList(int argumentIndex) {
        return (List<?>) getValue(argumentIndex);
    }

    /** Returns compiler's result for key, reusing that of the previous row if its key was equal. One use per function. */
    @SuppressWarnings("unchecked") // One call site always passes the same compiler.
    public <K, V> V compileCached(K key, Function<K, V> compiler) {
        if (cachedValue == null || !key.equals(cachedKey)) {
            cachedValue = compiler.apply(key);
            cachedKey = key;
        }
        return (V) cachedValue;
    }

    /** Like compileCached, with two arguments as the key, which may be absent. */
    @SuppressWarnings("unchecked") // One call site always passes the same compiler.
    public <V> V compileArguments(int firstIndex, int secondIndex, Function<Row, V> compiler) {
        Object first = findValue(firstIndex);
        Object second = findValue(secondIndex);
        if (cachedValue == null || !Objects.equals(first, cachedKey) || !Objects.equals(second, cachedSecondKey)) {
            cachedValue = compiler.apply(this);
            cachedKey = first;
            cachedSecondKey = second;
        }
        return (V) cachedValue;
    }

    public void setPosition(FlatVector[] newVectors, int newRowIndex) {
        if (vectors != newVectors) {
            vectors = newVectors; // The collector's write barrier costs more than the test.
        }
        rowIndex = newRowIndex;
        copiedBytes = 0;
        if (hasBoxedValues) {
            Arrays.fill(boxedValues, null);
            hasBoxedValues = false;
        }
    }

    private void reserveCopy(int argumentIndex) {
        if (vectors[argumentIndex] instanceof BytesVector bytes) {
            copiedBytes += bytes.lengths()[rowIndex];
            EvaluationBudget.reserveScratchBytes(SCRATCH_BYTES_PER_COPIED_BYTE * copiedBytes);
        } else if (vectors[argumentIndex] instanceof NestedVector nested) {
            copiedBytes += nested.estimateCopyBytes(rowIndex, 1);
            EvaluationBudget.reserveScratchBytes(SCRATCH_BYTES_PER_COPIED_BYTE * copiedBytes);
        }
    }
}
