//! Cells that are lists of messages, as a template is given them.

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int32Type, Int64Type};
use arrow_array::{Array, ArrayRef};
use minijinja::Value;
use parquet::record::Field;

use super::tables::cells;

/// A kind that no message has, such as a date, is left undefined.
pub(super) fn of_parquet(field: &Field) -> Value {
    match field {
        Field::Null => ().into(),
        Field::Bool(truth) => (*truth).into(),
        Field::Int(number) => (*number).into(),
        Field::Long(number) => (*number).into(),
        Field::Double(number) => (*number).into(),
        Field::Str(text) => text.as_str().into(),
        Field::ListInternal(list) => Vec::from_iter(list.elements().iter().map(of_parquet)).into(),
        Field::Group(row) => {
            Value::from_pairs(row.get_column_iter().map(|(name, field)| (name.as_str(), of_parquet(field))))
        }
        _ => Value::UNDEFINED,
    }
}

/// The same, for each row of a column.
pub(super) fn of_arrow(column: &ArrayRef) -> Vec<Value> {
    fn all<T: Into<Value>>(cells: impl IntoIterator<Item = Option<T>>) -> Vec<Value> {
        cells.into_iter().map(|cell| cell.map_or(().into(), Into::into)).collect()
    }
    let list = |items: Option<ArrayRef>| items.map(|items| of_arrow(&items));
    let text = |cell: Option<&[u8]>| cell.map(|bytes| String::from_utf8_lossy(bytes).into_owned());
    (column.as_list_opt::<i32>().map(|lists| all(lists.iter().map(list))))
        .or_else(|| column.as_list_opt::<i64>().map(|lists| all(lists.iter().map(list))))
        .or_else(|| {
            let rows = column.as_struct_opt()?;
            let fields =
                Vec::from_iter(rows.column_names().into_iter().zip(rows.columns().iter().map(of_arrow)));
            let row =
                |at: usize| Value::from_pairs(fields.iter().map(|(name, cells)| (*name, cells[at].clone())));
            Some(all((0..rows.len()).map(|at| rows.is_valid(at).then(|| row(at)))))
        })
        .or_else(|| cells(column).map(|cells| all(cells.into_iter().map(text))))
        .or_else(|| column.as_boolean_opt().map(all))
        .or_else(|| column.as_primitive_opt::<Int32Type>().map(all))
        .or_else(|| column.as_primitive_opt::<Int64Type>().map(all))
        .or_else(|| column.as_primitive_opt::<Float64Type>().map(all))
        .unwrap_or_else(|| vec![Value::UNDEFINED; column.len()])
}
