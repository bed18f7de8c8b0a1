//! Cells that are lists of messages, as a template is given them.

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int32Type, Int64Type};
use arrow_array::{Array, ArrayRef, GenericListArray, OffsetSizeTrait};
use minijinja::Value;
use parquet::basic::ConvertedType;
use parquet::record::Field;
use parquet::schema::types::{Type, TypePtr};

use super::tables::cells;

/// `datasets` keeps what has several shapes, such as a tool's parameters, as text of the type JSON.
fn of_json(text: Value) -> Value {
    text.as_str().and_then(|text| serde_json::from_str(text).ok()).unwrap_or(text)
}

/// A kind that no message has, such as a date, is left undefined.
pub(super) fn of_parquet(field: &Field, kind: &Type) -> Value {
    match field {
        Field::Null => ().into(),
        Field::Bool(truth) => (*truth).into(),
        Field::Int(number) => (*number).into(),
        Field::Long(number) => (*number).into(),
        Field::Double(number) => (*number).into(),
        Field::Str(text) if kind.get_basic_info().converted_type() == ConvertedType::JSON => {
            of_json(text.as_str().into())
        }
        Field::Str(text) => text.as_str().into(),
        Field::ListInternal(list) => {
            // A list's type has a repeated group, and that has its element's.
            let element = only_field(kind).and_then(only_field).unwrap_or(kind);
            Vec::from_iter(list.elements().iter().map(|item| of_parquet(item, element))).into()
        }
        Field::Group(row) => Value::from_pairs(row.get_column_iter().map(|(name, field)| {
            let own = fields(kind).iter().find(|one| one.name() == name);
            (name.as_str(), of_parquet(field, own.map_or(kind, AsRef::as_ref)))
        })),
        _ => Value::UNDEFINED,
    }
}

fn fields(kind: &Type) -> &[TypePtr] {
    if kind.is_group() { kind.get_fields() } else { &[] }
}

fn only_field(kind: &Type) -> Option<&Type> {
    if let [only] = fields(kind) { Some(only) } else { None }
}

/// The same, for each row of a column within another.
fn of_inner(column: &ArrayRef, extension: Option<&str>) -> Vec<Value> {
    let is_json = extension == Some("arrow.json");
    of_arrow(column).into_iter().map(|cell| if is_json { of_json(cell) } else { cell }).collect()
}

/// The same, for each row of a column.
pub(super) fn of_arrow(column: &ArrayRef) -> Vec<Value> {
    fn all<T: Into<Value>>(cells: impl IntoIterator<Item = Option<T>>) -> Vec<Value> {
        cells.into_iter().map(|cell| cell.map_or(().into(), Into::into)).collect()
    }
    fn lists<Offset: OffsetSizeTrait>(lists: &GenericListArray<Offset>) -> Vec<Value> {
        let item = lists.value_field();
        all(lists.iter().map(|items| Some(of_inner(&items?, item.extension_type_name()))))
    }
    let text = |cell: Option<&[u8]>| cell.map(|bytes| String::from_utf8_lossy(bytes).into_owned());
    (column.as_list_opt::<i32>().map(lists))
        .or_else(|| column.as_list_opt::<i64>().map(lists))
        .or_else(|| {
            let rows = column.as_struct_opt()?;
            let fields = rows.fields().iter().zip(rows.columns());
            let fields =
                Vec::from_iter(fields.map(|(field, cells)| {
                    (field.name().as_str(), of_inner(cells, field.extension_type_name()))
                }));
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
